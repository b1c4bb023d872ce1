package shardleader

import (
	"cmp"
	"context"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// maxTurnBytes ends a peer's turn after the volume that reaches it, so that many large disks do not delay a small one for hours.
const maxTurnBytes = 32 << 20

// peerReadBack is the state of a peer whose last inventory had copies to read back.
type peerReadBack struct {
	task    taskSlot
	pending readBacks
	// volumeIDs has the volumes of pending.
	volumeIDs map[uint64]bool
	// isOvertaken is set if an inventory has ended during the running task.
	isOvertaken bool
}

// isReconciled reports whether the catalog reflects a peer's copies of a volume as of its current connection.
func (p *peerState) isReconciled(volumeID uint64) bool {
	return p.isInventoried && (p.readBack == nil || !p.readBack.volumeIDs[volumeID])
}

// readBackScheduler reads back the copies that inventories have found. That can take hours, so it has task slots of its own, and
// each turn is followed by an inventory, which finds the remaining copies. Only the maintenance goroutine may use it.
type readBackScheduler struct {
	*shardAccess
	reconciler *reconciler
	runner     *taskRunner
	index      *stateIndex

	queue []*peerState
}

// noteInventory replaces a peer's pending copies.
func (s *readBackScheduler) noteInventory(ctx context.Context, peer *peerState, pending readBacks) {
	if peer.readBack != nil && peer.readBack.task.isRunning() {
		peer.readBack.isOvertaken = true
		return
	}
	if len(pending.rechecks)+len(pending.claims) == 0 {
		peer.readBack = nil
		return
	}
	state := cmp.Or(peer.readBack, &peerReadBack{})
	peer.readBack, state.pending, state.volumeIDs, state.isOvertaken = state, pending, map[uint64]bool{}, false
	for _, update := range slices.Concat(pending.rechecks, pending.claims) {
		state.volumeIDs[update.VolumeId] = true
	}
	if !slices.Contains(s.queue, peer) {
		s.queue = append(s.queue, peer)
	}
	s.startReadBacks(ctx)
}

// startReadBacks starts the turns of the queued peers, in order.
func (s *readBackScheduler) startReadBacks(ctx context.Context) {
	s.queue = slices.DeleteFunc(s.queue, func(peer *peerState) bool {
		if !peer.IsOnline() {
			peer.readBack = nil
		}
		return peer.readBack == nil || s.startTurn(ctx, peer)
	})
}

func (s *readBackScheduler) startTurn(ctx context.Context, peer *peerState) bool {
	state := peer.readBack
	if !state.task.isReady() || s.runner.isAtTaskLimit(taskReadBack) {
		return false
	}
	turn := s.selectTurn(state.pending)
	isLast := len(turn.claims) == len(state.pending.claims)
	return s.runner.startTask(ctx, taskReadBack, &state.task, func(ctx context.Context) error { return s.reconciler.recordReadBacks(ctx, turn) }, func(err error) {
		if err == nil && isLast && !state.isOvertaken {
			peer.readBack = nil
			s.index.markVolumesDirty(peer)
		} else {
			s.index.queueInventory(peer)
		}
		s.startReadBacks(ctx)
	})
}

// selectTurn returns pending with its claims up to maxTurnBytes. Their order is random, so a false one delays no other for good.
func (s *readBackScheduler) selectTurn(pending readBacks) readBacks {
	claims, turnBytes := slices.Clone(pending.claims), int64(0)
	s.random.Shuffle(len(claims), func(i, j int) { claims[i], claims[j] = claims[j], claims[i] })
	pending.claims = slices.DeleteFunc(claims, func(claim *catalogpb.CopyUpdate) bool {
		isOmitted := turnBytes >= maxTurnBytes
		turnBytes += estimateBytes(s.getVolume(claim.VolumeId), seqset.Set(claim.Listed))
		return isOmitted
	})
	return pending
}
