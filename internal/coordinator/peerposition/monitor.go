// Package peerposition detects that every server's disk went back in time. A group's leader keeps its log position on a
// few peers, and compares theirs with its history. A position has a MAC, so one peer can reveal a loss, and none can invent one.
//
// Such a loss is outside the catalog's fault model, and its detection is best effort: it needs a peer with a later position.
// A leader also meets such a position if it has outlived an accepted loss, so it keeps reading them throughout its term.
package peerposition

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A leader reads the positions of the first candidateCount peers that may be online, in an order that all terms share,
	// and stores its own on the first replicaCount of them that are.
	candidateCount = 32
	replicaCount   = 8
	callTimeout    = 5 * time.Second
	// Rounds are uncheckedInterval apart until the history is checked.
	roundInterval     = time.Second
	uncheckedInterval = 50 * time.Millisecond

	// ReconnectTimeout exceeds the longest backoff of a running peer.
	ReconnectTimeout = 6 * time.Second
	// recheckLifetime is how long one recheck permits removals, and recheckTimeout how long it awaits a majority after its first answer.
	recheckLifetime = 3 * time.Second
	recheckTimeout  = time.Second
)

// Config is what a Monitor depends on.
type Config struct {
	GroupID, ShardCount uint32
	Key                 *crypt.Key
	// ReadPeers calls visit with the peer table's rows.
	ReadPeers func(visit func([]peertable.Peer))
	// Route returns a caller for a peer.
	Route func(peerID uint64) link.Caller
	// GetPosition returns the group's applied position.
	GetPosition func() *wire.LogPosition
	// CheckPosition returns nil if the history includes position. If it does not, CheckPosition halts the group.
	CheckPosition func(ctx context.Context, position *wire.LogPosition) error
	// CheckEarlierPosition is CheckPosition for a shard's position of catalog version 3.
	CheckEarlierPosition func(position *wire.HistoryPosition) error
}

// Monitor serves one group for one term.
type Monitor struct {
	config            Config
	answered, checked chan struct{}

	// unresolvedCount counts the authentic positions that are not known to be in the history. Both channels wait for them.
	unresolvedCount atomic.Int32

	// recheckRequests carries channels that Run closes after a recheck that began later.
	recheckRequests chan chan struct{}
	recheckLease    syncutil.Lease
	// The goroutine of Run owns these fields.
	peers           map[uint64]peerState
	firstAnswerTime time.Time
	recheck         recheck
}

// recheck reads the online candidates again. It is in progress while it has waiters.
type recheck struct {
	startTime, firstAnswerTime time.Time
	// nextWaiters arrived after startTime.
	waiters, nextWaiters []chan struct{}
}

type peerState struct {
	peerID    uint64
	isCalling bool
	// isChecked reports that the peer had no position outside the history, in a call that began at checkTime on connectionID.
	isChecked    bool
	checkTime    time.Time
	connectionID uint64
	// hadPosition reports that the checked record was authentic.
	hadPosition bool
	// storedIndex is that of the last position that was sent to the peer.
	storedIndex uint64
}

// NewMonitor returns a monitor whose caller must call Run.
func NewMonitor(config Config) *Monitor {
	return &Monitor{config: config, answered: make(chan struct{}), checked: make(chan struct{}), recheckRequests: make(chan chan struct{}), peers: map[uint64]peerState{}}
}

// Answered is closed once most of the candidates have revealed no loss.
func (m *Monitor) Answered() <-chan struct{} { return m.answered }

// Checked is closed once most of the candidates have revealed no loss and one had a position, or else ReconnectTimeout
// after the first has revealed none.
func (m *Monitor) Checked() <-chan struct{} { return m.checked }

// WaitForRecheck returns nil once the online candidates have recently revealed no loss, or else the error of ctx.
func (m *Monitor) WaitForRecheck(ctx context.Context) error {
	if m.recheckLease.IsValid() && m.unresolvedCount.Load() == 0 {
		return ctx.Err()
	}
	done := make(chan struct{})
	select {
	case m.recheckRequests <- done:
	case <-ctx.Done():
	}
	select {
	case <-done:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// Run returns when ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	closeAnswered, closeChecked := sync.OnceFunc(func() { close(m.answered) }), sync.OnceFunc(func() { close(m.checked) })
	results, interval, timer := make(chan peerState), uncheckedInterval, time.NewTimer(0)
	defer timer.Stop()
	var candidates []peertable.Peer
	for {
		select {
		case <-ctx.Done():
			return
		case state := <-results:
			if m.peers[state.peerID] = state; state.isChecked && m.firstAnswerTime.IsZero() {
				m.firstAnswerTime = time.Now()
			}
		case done := <-m.recheckRequests:
			m.recheck.nextWaiters = append(m.recheck.nextWaiters, done)
		case <-timer.C:
			if timer.Reset(syncutil.GetTimeToTick(interval)); len(m.recheck.waiters) > 0 {
				timer.Reset(uncheckedInterval)
			}
			candidates = m.listCandidates()
			m.startCalls(ctx, candidates, &calls, results)
		}
		if m.unresolvedCount.Load() > 0 {
			continue
		}
		if m.advanceRecheck(candidates) {
			timer.Reset(0)
		}
		hasMajority, hasPosition := m.countAnswers(candidates)
		if hasMajority && hasPosition || !m.firstAnswerTime.IsZero() && time.Since(m.firstAnswerTime) >= ReconnectTimeout {
			closeChecked()
			interval = roundInterval
		}
		if hasMajority {
			closeAnswered()
		}
	}
}

// advanceRecheck ends a recheck that has enough answers, and reports whether it has begun another.
func (m *Monitor) advanceRecheck(candidates []peertable.Peer) (hasBegun bool) {
	current, onlineCount, answerCount := &m.recheck, 0, 0
	for _, peer := range candidates {
		if peer.IsOnline() {
			if onlineCount++; !m.peers[peer.ID].checkTime.Before(current.startTime) {
				answerCount++
			}
		}
	}
	if answerCount > 0 && current.firstAnswerTime.IsZero() {
		current.firstAnswerTime = time.Now()
	}
	if len(current.waiters) > 0 {
		if 2*answerCount <= onlineCount && (answerCount == 0 || time.Since(current.firstAnswerTime) < recheckTimeout) {
			return false
		}
		if m.recheckLease.Renew(current.startTime.Add(recheckLifetime)); m.recheckLease.IsValid() {
			current.waiters, current.nextWaiters = append(current.waiters, current.nextWaiters...), nil
		}
		for _, done := range current.waiters {
			close(done)
		}
	}
	*current = recheck{startTime: time.Now(), waiters: current.nextWaiters}
	return len(current.waiters) > 0
}

func (m *Monitor) countAnswers(candidates []peertable.Peer) (hasMajority, hasPosition bool) {
	checkedCount := 0
	for _, peer := range candidates {
		if state := m.peers[peer.ID]; state.isChecked {
			checkedCount, hasPosition = checkedCount+1, hasPosition || state.hadPosition
		}
	}
	return 2*checkedCount > len(candidates), hasPosition
}

func (m *Monitor) listCandidates() (candidates []peertable.Peer) {
	// Peer IDs are uniformly distributed, so the mask gives each group other candidates.
	mask := uint64(m.config.GroupID) * 0x9e3779b97f4a7c15
	// An outdated peer stores no position, so it comes last.
	getRank := func(peer *peertable.Peer) uint64 {
		if peer.Spec.GetIsOutdated() {
			return peer.ID ^ mask | 1<<63
		}
		return (peer.ID ^ mask) &^ (1 << 63)
	}
	m.config.ReadPeers(func(peers []peertable.Peer) {
		maxRank := uint64(math.MaxUint64)
		for index := range peers {
			// The first test excludes nearly all peers without reading their specs.
			peer := &peers[index]
			if (peer.ID^mask)&^(1<<63) > maxRank || !peer.IsPresumedReachable() || getRank(peer) > maxRank {
				continue
			}
			offset, _ := slices.BinarySearchFunc(candidates, getRank(peer), func(other peertable.Peer, rank uint64) int { return cmp.Compare(getRank(&other), rank) })
			candidates = slices.Insert(candidates, offset, *peer)
			if len(candidates) >= candidateCount {
				candidates, maxRank = candidates[:candidateCount], getRank(&candidates[candidateCount-1])
			}
		}
	})
	return candidates
}

func (m *Monitor) startCalls(ctx context.Context, candidates []peertable.Peer, calls *sync.WaitGroup, results chan<- peerState) {
	position, onlineCount := m.config.GetPosition(), 0
	for _, peer := range candidates {
		if !peer.IsOnline() {
			continue
		}
		onlineCount++
		state := m.peers[peer.ID]
		needsPosition := onlineCount <= replicaCount && position.Index != state.storedIndex && !peer.Spec.GetIsOutdated()
		// Another leader may have stored a position while the peer was away.
		needsCheck := !state.isChecked || state.connectionID != peer.ConnectionID || len(m.recheck.waiters) > 0 && state.checkTime.Before(m.recheck.startTime)
		if state.isCalling || !needsCheck && !needsPosition {
			continue
		}
		state.peerID, state.isCalling = peer.ID, true
		m.peers[peer.ID] = state
		var storedPosition *wire.LogPosition
		if needsPosition && state.isChecked {
			storedPosition = position
		}
		calls.Go(func() {
			select {
			case results <- m.callPeer(ctx, state, peer.ConnectionID, storedPosition):
			case <-ctx.Done():
			}
		})
	}
}

// callPeer checks a peer's position, and then replaces it unless position is nil. It returns the peer's next state.
func (m *Monitor) callPeer(term context.Context, state peerState, connectionID uint64, position *wire.LogPosition) peerState {
	ctx, cancel := context.WithTimeout(term, callTimeout)
	defer cancel()
	route, request, startTime := m.config.Route(state.peerID), &wire.PeerPosition{RecordIndex: m.config.ShardCount}, time.Now()
	if m.config.GroupID != wire.RootGroup {
		request.RecordIndex = wire.GetGroupShard(m.config.GroupID)
	}
	// CodeInvalid means that the peer has no such record: it is outdated, or wire.MaxShardCount shards leave none for the root group.
	isAnswer := func(err error) bool { return err == nil || link.GetCode(err) == link.CodeInvalid }
	response, err := wire.ReadPosition.Call(ctx, route, request)
	if state.isCalling = false; !isAnswer(err) {
		return state
	}
	var check func() error
	if stored := openPosition(m.config.Key, m.config.GroupID, response.GetSealed()); stored != nil {
		check = func() error { return m.config.CheckPosition(term, stored) }
	} else if earlier := openEarlierPosition(m.config.Key, m.config.GroupID, response.GetSealed()); earlier != nil {
		check = func() error { return m.config.CheckEarlierPosition(earlier) }
	}
	if check != nil && !m.repeatCheck(term, check) {
		return state
	}
	// The leader's own position says nothing about the history before its term.
	if !state.isChecked {
		state.hadPosition = check != nil
	}
	state.isChecked, state.checkTime, state.connectionID = true, startTime, connectionID
	if position != nil {
		request.Sealed = sealPosition(m.config.Key, m.config.GroupID, position)
		if _, err := wire.StorePosition.Call(ctx, route, request); isAnswer(err) {
			state.storedIndex = position.Index
		}
	}
	return state
}

// repeatCheck returns false only when the term ends, as it does at a halt.
func (m *Monitor) repeatCheck(term context.Context, check func() error) bool {
	m.unresolvedCount.Add(1)
	for check() != nil {
		if !syncutil.Sleep(term, uncheckedInterval) {
			return false
		}
	}
	m.unresolvedCount.Add(-1)
	return true
}
