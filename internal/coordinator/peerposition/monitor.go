// Package peerposition detects that every server's disk went back in time. A group's leader keeps its log position on a
// few peers, and compares theirs with its history. A position has a MAC, so one peer can reveal a loss, and none can invent one.
//
// Such a loss is outside the catalog's fault model, and its detection is best effort: it needs a peer with a later position.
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

	// The goroutine of Run owns these fields.
	peers           map[uint64]peerState
	firstAnswerTime time.Time
}

type peerState struct {
	peerID    uint64
	isCalling bool
	// isChecked reports that the peer has no position outside the history, so that its record may be overwritten.
	isChecked bool
	// hadPosition reports that the checked record was authentic.
	hadPosition bool
	// storedIndex is that of the last position that was sent to the peer.
	storedIndex uint64
}

// NewMonitor returns a monitor whose caller must call Run.
func NewMonitor(config Config) *Monitor {
	return &Monitor{config: config, answered: make(chan struct{}), checked: make(chan struct{}), peers: map[uint64]peerState{}}
}

// Answered is closed once most of the candidates have revealed no loss.
func (m *Monitor) Answered() <-chan struct{} { return m.answered }

// Checked is closed once most of the candidates have revealed no loss and one had a position, or else ReconnectTimeout
// after the first has revealed none.
func (m *Monitor) Checked() <-chan struct{} { return m.checked }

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
		case <-timer.C:
			timer.Reset(syncutil.GetTimeToTick(interval))
			candidates = m.listCandidates()
			m.startCalls(ctx, candidates, &calls, results)
		}
		if m.unresolvedCount.Load() > 0 {
			continue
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
		if state.isCalling || state.isChecked && !needsPosition {
			continue
		}
		state.peerID, state.isCalling = peer.ID, true
		m.peers[peer.ID] = state
		calls.Go(func() {
			select {
			case results <- m.callPeer(ctx, state, position):
			case <-ctx.Done():
			}
		})
	}
}

// callPeer checks a peer's position or, once that is done, replaces it. It returns the peer's next state.
func (m *Monitor) callPeer(term context.Context, state peerState, position *wire.LogPosition) peerState {
	ctx, cancel := context.WithTimeout(term, callTimeout)
	defer cancel()
	route, request := m.config.Route(state.peerID), &wire.PeerPosition{RecordIndex: m.config.ShardCount}
	if m.config.GroupID != wire.RootGroup {
		request.RecordIndex = wire.GetGroupShard(m.config.GroupID)
	}
	// CodeInvalid means that the peer has no such record: it is outdated, or wire.MaxShardCount shards leave none for the root group.
	isAnswer := func(err error) bool { return err == nil || link.GetCode(err) == link.CodeInvalid }
	if state.isCalling = false; state.isChecked {
		request.Sealed = sealPosition(m.config.Key, m.config.GroupID, position)
		if _, err := wire.StorePosition.Call(ctx, route, request); isAnswer(err) {
			state.storedIndex = position.Index
		}
	} else if response, err := wire.ReadPosition.Call(ctx, route, request); isAnswer(err) {
		var check func() error
		if stored := openPosition(m.config.Key, m.config.GroupID, response.GetSealed()); stored != nil {
			check = func() error { return m.config.CheckPosition(term, stored) }
		} else if earlier := openEarlierPosition(m.config.Key, m.config.GroupID, response.GetSealed()); earlier != nil {
			check = func() error { return m.config.CheckEarlierPosition(earlier) }
		}
		state.hadPosition = check != nil
		state.isChecked = check == nil || m.repeatCheck(term, check)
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
