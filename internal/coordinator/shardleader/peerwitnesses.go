package shardleader

import (
	"cmp"
	"context"
	"crypto/hmac"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/roster"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A leader reads the positions of the first candidatePeerCount unexpired peers, in an order that all terms share, and
	// stores its own on the first witnessPeerCount of them that are online.
	candidatePeerCount = 32
	witnessPeerCount   = 8
	peerWitnessTimeout = 5 * time.Second
	// The rounds are unconfirmedRoundInterval apart until the history is confirmed.
	peerWitnessInterval      = time.Second
	unconfirmedRoundInterval = 100 * time.Millisecond
	positionMACBytes         = 16
)

// peerWitnesses keeps the shard's position on a few peers, which reveals a rollback of the gateways' disks too. A
// position is authenticated, so one peer suffices to show that it is lost, and none can invent one.
type peerWitnesses struct {
	*Leader
	shard uint32
	// firstAnswerTime is when run first saw that a peer had answered.
	firstAnswerTime time.Time

	stateMutex sync.Mutex
	states     map[uint64]*peerWitness
}

type peerWitness struct {
	isCalling bool
	// isChecked reports that the peer's position was compared with the history, so that it may be overwritten.
	isChecked bool
	// storedCount is the change count that was last sent to the peer.
	storedCount uint64
}

func computePositionMAC(key *crypt.Key, shard uint32, encoded []byte) []byte {
	mac := key.Derive("shard position v1", append(binary.BigEndian.AppendUint32(nil, shard), encoded...))
	return mac[:positionMACBytes]
}

func sealPosition(key *crypt.Key, shard uint32, position *wire.TimedPosition) []byte {
	encoded, _ := proto.Marshal(position) // A message of integers always has an encoding.
	return append(computePositionMAC(key, shard, encoded), encoded...)
}

// openPosition returns nil unless a leader of shard made sealed.
func openPosition(key *crypt.Key, shard uint32, sealed []byte) *wire.TimedPosition {
	mac, encoded := sealed[:min(len(sealed), positionMACBytes)], sealed[min(len(sealed), positionMACBytes):]
	position := &wire.TimedPosition{}
	if !hmac.Equal(mac, computePositionMAC(key, shard, encoded)) || proto.Unmarshal(encoded, position) != nil {
		return nil
	}
	return position
}

// runPeerWitnesses returns when ctx ends.
func (l *Leader) runPeerWitnesses(ctx context.Context) {
	if l.Key == nil {
		return
	}
	w := &peerWitnesses{Leader: l, shard: l.Shard.GetMeta().Shard, states: map[uint64]*peerWitness{}}
	var calls sync.WaitGroup
	defer calls.Wait()
	for {
		w.runRound(ctx, &calls)
		interval := unconfirmedRoundInterval
		if l.witnesses.isConfirmed() {
			interval = syncutil.GetTimeToTick(peerWitnessInterval)
		}
		if !syncutil.Sleep(ctx, interval) {
			return
		}
	}
}

func (w *peerWitnesses) listCandidates() (candidates []roster.Peer) {
	// Peer IDs are uniformly distributed, so the mask gives each shard other witnesses.
	mask := uint64(w.shard) * 0x9e3779b97f4a7c15
	w.Roster.Read(func(table *roster.Table) {
		for index := range table.Peers {
			peer := &table.Peers[index]
			if peer.State == policy.StateExpired || len(candidates) == candidatePeerCount && peer.ID^mask > candidates[candidatePeerCount-1].ID^mask {
				continue
			}
			rank, _ := slices.BinarySearchFunc(candidates, peer.ID^mask, func(other roster.Peer, key uint64) int { return cmp.Compare(other.ID^mask, key) })
			candidates = slices.Insert(candidates, rank, *peer)
			candidates = candidates[:min(len(candidates), candidatePeerCount)]
		}
	})
	return candidates
}

func (w *peerWitnesses) runRound(ctx context.Context, calls *sync.WaitGroup) {
	candidates, position := w.listCandidates(), w.GetPosition()
	w.stateMutex.Lock()
	defer w.stateMutex.Unlock()
	onlineCount, checkedWitnessCount := 0, 0
	for rank, peer := range candidates {
		state := cmp.Or(w.states[peer.ID], &peerWitness{})
		if w.states[peer.ID] = state; state.isChecked {
			if rank < witnessPeerCount {
				checkedWitnessCount++
			}
			if w.firstAnswerTime.IsZero() {
				w.firstAnswerTime = time.Now()
			}
		}
		if !peer.IsOnline() {
			continue
		}
		onlineCount++
		isOutdated := onlineCount <= witnessPeerCount && position.GetChangeCount() > state.storedCount
		if !state.isCalling && (!state.isChecked || isOutdated) {
			state.isCalling = true
			previous := *state
			calls.Go(func() {
				next := w.callPeer(ctx, peer.ID, previous, position)
				w.stateMutex.Lock()
				defer w.stateMutex.Unlock()
				*state, state.isCalling = next, false
			})
		}
	}
	hasTimedOut := !w.firstAnswerTime.IsZero() && time.Since(w.firstAnswerTime) >= absentWitnessTimeout
	// An old roster may lack every peer, so an empty one suffices only for a shard that has never had a volume.
	hasEnoughAnswers := 2*checkedWitnessCount >= min(len(candidates), witnessPeerCount) && (len(candidates) > 0 || w.Shard.GetMeta().NextVolumeCounter == 1)
	if hasEnoughAnswers {
		w.witnesses.countPeerQuorum()
	} else if hasTimedOut {
		w.witnesses.countPeerReports()
	}
}

// callPeer checks a peer's position or, once that is done, replaces it. It returns the peer's next state.
func (w *peerWitnesses) callPeer(ctx context.Context, peerID uint64, state peerWitness, position *wire.HistoryPosition) peerWitness {
	ctx, cancel := context.WithTimeout(ctx, peerWitnessTimeout)
	defer cancel()
	route, request := w.Network.Route(peerID), &wire.PeerPosition{Shard: w.shard}
	if state.isChecked {
		request.Sealed = sealPosition(w.Key, w.shard, &wire.TimedPosition{Position: position, TimeMs: time.Now().UnixMilli()})
		// A peer of an earlier release has no such method.
		if _, err := wire.StorePosition.Call(ctx, route, request); err == nil || link.GetCode(err) == link.CodeInvalid {
			state.storedCount = position.ChangeCount
		}
		return state
	}
	response, err := wire.ReadPosition.Call(ctx, route, request)
	if err != nil && link.GetCode(err) != link.CodeInvalid {
		return state
	}
	// A peer that was away may still have a position that a recorded rollback accounts for.
	stored := openPosition(w.Key, w.shard, response.GetSealed())
	if stored.GetTimeMs() <= w.Shard.GetMeta().History.GetRollbackTimeMs() {
		state.isChecked, _ = w.history.skipLostPlacements(stored.GetPosition())
	} else {
		state.isChecked, _ = w.history.checkPosition(stored.Position)
	}
	return state
}
