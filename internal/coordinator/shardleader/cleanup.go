package shardleader

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxExpiredHolders bounds a volume's record. A forgotten holder that returns is added again by its inventory.
	maxExpiredHolders = 32
	// discardTimeout bounds the order to discard a fenced transfer, which the peer does by itself later.
	discardTimeout = 2 * time.Second
	// trimInventoryTimeout bounds the time for which an eviction waits for the holders' inventories, which show empty slots.
	trimInventoryTimeout = time.Second
)

// errOrderFailed marks the failure of a peer, as opposed to one of the catalog.
var errOrderFailed = errors.New("the order failed")

// cleanupStep is what one holder needs.
type cleanupStep struct {
	run    func(context.Context, *catalog.Volume, *catalog.Holder) error
	holder *catalog.Holder
}

// cleanupPlan is what a volume's holders need next.
type cleanupPlan struct {
	// orders carry out what the catalog has already decided.
	orders []cleanupStep
	// emptyHolders may be dropped.
	emptyHolders []*catalog.Holder
	unusedSlots  []unusedSlots
	// excess is the files that have more slots than the copy limit.
	excess   seqset.Set
	canPurge bool
}

func (p cleanupPlan) isEmpty() bool {
	return len(p.orders)+len(p.emptyHolders)+len(p.unusedSlots) == 0 && p.excess.IsEmpty() && !p.canPurge
}

func (m *maintenance) planCleanup(state *volumeState) (plan cleanupPlan) {
	volume := state.volume
	hasTooManyHolders := len(volume.Holders)-volume.CountUnexpired() > maxExpiredHolders
	plan.excess = state.excess
	plan.canPurge = !state.isPurged && (volume.IsUnused() || !volume.ListPurgeable().IsEmpty())
	for index := range volume.Holders {
		holder := &volume.Holders[index]
		peer := m.peers[holder.PeerID]
		isTransferring := state.work != nil && state.work.transfer.isRunning() || state.getOverdueDestination() == holder.PeerID
		switch {
		case holder.State == catalog.HolderStaged:
			if !isTransferring {
				plan.orders = append(plan.orders, cleanupStep{m.fenceTransfer, holder})
			}
		case m.mayHaveReturned(holder, &peer.Peer) && (!peer.IsOutdated() || peer.State == policy.StateExpired):
			plan.orders = append(plan.orders, cleanupStep{m.rejoinHolder, holder})
		case !peer.IsOnline():
			if hasTooManyHolders && holder.State == catalog.HolderExpired {
				plan.orders, hasTooManyHolders = append(plan.orders, cleanupStep{m.forgetHolder, holder}), false
			}
		case holder.Dropping:
			plan.orders = append(plan.orders, cleanupStep{m.finishDrop, holder})
		case peer.IsOutdated() && holder.Unremoved.Subtract(volume.ListFiles()).IsEmpty():
		case !holder.Unremoved.IsEmpty():
			plan.orders = append(plan.orders, cleanupStep{m.removeFiles, holder})
		}
		if !holder.HasCopies() || !peer.IsOnline() || !peer.isInventoried || peer.IsOutdated() || isTransferring {
			continue
		}
		// A peer that refuses files would be chosen for them again after its drop.
		if isEmptyHolder(state, holder) && holder.Unremoved.IsEmpty() && (holder.Refused.IsEmpty() || peer.Releasing) {
			plan.emptyHolders = append(plan.emptyHolders, holder)
		} else if files := m.listUnusedSlots(state, holder); !files.IsEmpty() {
			plan.unusedSlots = append(plan.unusedSlots, unusedSlots{holder, files})
		}
	}
	return plan
}

// startCleanup starts a plan's tasks. Each holder's orders have their own slot, so that neither a failing holder nor a
// long verification delays the others' removals.
func (m *maintenance) startCleanup(ctx context.Context, state *volumeState, plan cleanupPlan) {
	volume, work := state.volume, state.work
	maps.DeleteFunc(work.orders, func(placement uint32, slot *taskSlot) bool {
		return !slot.isRunning() && !slices.ContainsFunc(plan.orders, func(step cleanupStep) bool { return step.holder.Placement == placement })
	})
	for _, step := range plan.orders {
		if work.orders == nil {
			work.orders = map[uint32]*taskSlot{}
		}
		if work.orders[step.holder.Placement] == nil {
			work.orders[step.holder.Placement] = &taskSlot{}
		}
		m.startTask(ctx, taskOrder, work.orders[step.holder.Placement], func(ctx context.Context) error { return step.run(ctx, volume, step.holder) }, nil)
	}
	if len(plan.emptyHolders)+len(plan.unusedSlots) > 0 {
		m.startTask(ctx, taskCleanup, &work.cleanup, func(ctx context.Context) error {
			return errors.Join(m.dropOneEmptyHolder(ctx, volume, plan.emptyHolders), m.evictUnusedSlots(ctx, volume, plan.unusedSlots))
		}, nil)
	}
	if plan.canPurge {
		m.startTask(ctx, taskCleanup, &work.purge, func(ctx context.Context) error { return m.purgeRecords(ctx, volume.ID) }, nil)
	}
	m.startTrim(ctx, state, plan.excess)
}

func (l *Leader) purgeRecords(ctx context.Context, volumeID uint64) error {
	command := &catalogpb.PurgeRecords{VolumeId: volumeID}
	_, err := catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_PurgeRecords{PurgeRecords: command}})
	return err
}

// startTrim starts the evictions that end a volume's excess.
func (m *maintenance) startTrim(ctx context.Context, state *volumeState, excess seqset.Set) {
	volume, work := state.volume, state.work
	if excess.IsEmpty() {
		work.excessTime = time.Time{}
		return
	}
	if work.excessTime.IsZero() {
		work.excessTime = time.Now()
	}
	if time.Since(work.excessTime) < trimInventoryTimeout && slices.ContainsFunc(volume.Holders, func(holder catalog.Holder) bool {
		peer := m.peers[holder.PeerID]
		return peer.IsOnline() && !peer.isInventoried
	}) {
		return
	}
	if work.blockedVersion != 0 && work.blockedVersion != volume.Version {
		work.trim.resetBackoff()
	}
	job := &trimJob{Leader: m.Leader, volumeID: volume.ID, files: excess, slotCount: m.Settings.GetCopyLimit()}
	m.startTask(ctx, taskTrim, &work.trim, job.run, func(err error) {
		if work.blockedVersion = 0; errors.Is(err, errNoSurplusCopy) {
			work.blockedVersion = volume.Version
		}
	})
}

// startDistrustedEviction frees a slot of each file that is at risk and has none that a repair may use, if a
// distrusted peer has one, or a peer whose copy is damaged and cannot be rewritten.
func (m *maintenance) startDistrustedEviction(ctx context.Context, state *volumeState) {
	var files seqset.Set
	for _, holder := range state.volume.Holders {
		switch peer := m.peers[holder.PeerID]; {
		case !peer.IsOnline():
		case peer.Distrusted:
			files = files.Union(holder.SelectReserved(state.work.atRisk))
		case !holder.Corrupt.IsEmpty() && (!peer.Accepting || state.isFailedDestination(peer.ID)):
			files = files.Union(holder.SelectReserved(state.work.atRisk).Intersect(holder.Corrupt))
		}
	}
	if files.IsEmpty() || state.work.transfer.isRunning() {
		return
	}
	job := &trimJob{Leader: m.Leader, volumeID: state.volume.ID, slotCount: m.Settings.GetCopyLimit() - 1, isForRepair: true}
	if job.files = files.Subtract(m.listFilesWithFreeSlot(state.volume)); job.files.IsEmpty() {
		job.slotCount--
		job.files = files.Intersect(m.listFilesWithReserve(state)).Intersect(m.listUnexpirableExcess(state.volume, job.slotCount))
	}
	if !job.files.IsEmpty() {
		m.startTask(ctx, taskTrim, &state.work.cleanup, job.run, nil)
	}
}

// listFilesWithReserve returns the files whose last spare slot the policy does not spend: those with two reachable
// copies and one on a departed holder.
func (m *maintenance) listFilesWithReserve(state *volumeState) (files seqset.Set) {
	if m.Settings.Spare == 0 {
		return ""
	}
	for index := range state.volume.Holders {
		holder := &state.volume.Holders[index]
		if class := m.getAssessedClass(holder); class.includes(classCounted|classTrusted|classTimely) && !class.includes(classPresumed) {
			files = files.Union(state.volume.ListCopies(holder))
		}
	}
	return files.Intersect(state.reachable.listAtLeast(2))
}

// dropOneEmptyHolder stops when the volume changes, because a drop is valid for one version of it.
func (l *Leader) dropOneEmptyHolder(ctx context.Context, volume *catalog.Volume, holders []*catalog.Holder) (err error) {
	for _, index := range l.random.Perm(len(holders)) {
		if l.Shard.GetVolume(volume.ID) != volume {
			break
		}
		dropErr := l.beginDrop(ctx, volume, holders[index])
		if dropErr == nil {
			return nil
		}
		err = errors.Join(err, dropErr)
	}
	return err
}

// isEmptyHolder reports whether a holder occupies a slot for nothing, as after its disk was wiped. A damaged copy may
// be intact after a passing read error, so it keeps its slot until a repair needs that.
func isEmptyHolder(state *volumeState, holder *catalog.Holder) bool {
	volume := state.volume
	return holder.Missing == volume.Live && holder.Corrupt.IsEmpty() && holder.Owed.IsEmpty() && volume.Pending.IsEmpty() &&
		state.assessed == volume && state.reachable.listBelow(1).IsEmpty()
}

// fenceTransfer frees the slot of a transfer that was abandoned.
func (l *Leader) fenceTransfer(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	if err := l.changeHolder(ctx, volume, holder.Placement, catalogpb.ChangeHolder_CHANGE_FENCE); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, discardTimeout)
	defer cancel()
	if _, err := wire.DiscardStaged.Call(ctx, l.Network.Route(holder.PeerID), makePlacementRequest(volume, holder)); err != nil {
		l.Logger.Debug("staged transfer was not discarded", "error", err)
	}
	return nil
}

func makePlacementRequest(volume *catalog.Volume, holder *catalog.Holder) *wire.PlacementRequest {
	return &wire.PlacementRequest{VolumeId: volume.ID, Placement: holder.Placement}
}

func (l *Leader) forgetHolder(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	return l.changeHolder(ctx, volume, holder.Placement, catalogpb.ChangeHolder_CHANGE_FORGET)
}

// removeFiles orders a holder to remove its evicted copies and its dead generations. Neither order waits for the other's success.
func (l *Leader) removeFiles(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	evicted := holder.Unremoved.Intersect(volume.ListFiles())
	deadErr := l.sendRemoval(ctx, volume, holder, holder.Unremoved.Subtract(evicted), nil)
	return errors.Join(deadErr, l.removeEvictedCopies(ctx, volume, holder, evicted))
}

// removeEvictedCopies sends the order for those of the evicted files that pass the guard. The others keep their slots,
// and are a source for a reconstruction.
func (l *Leader) removeEvictedCopies(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder, evicted seqset.Set) error {
	if evicted.IsEmpty() {
		return nil
	}
	key := makeHolderKey(volume, holder)
	verdict, err := l.guardRemoval(ctx, key, evicted)
	if permitted := evicted.Subtract(verdict.needed); err == nil && !permitted.IsEmpty() {
		err = l.sendRemoval(ctx, volume, holder, permitted, &verdict)
		l.maintenance.evidence.noteOrderResult(key, err)
	}
	if err == nil && !verdict.needed.IsEmpty() {
		return newNeededBytesError(key, verdict.needed)
	}
	return err
}

// sendRemoval orders the removal of evicted copies that have passed the guard with verdict or, if that is nil, of dead generations.
func (l *Leader) sendRemoval(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder, generations seqset.Set, verdict *removalVerdict) error {
	for !generations.IsEmpty() {
		files, batch, err := l.readManifest(volume.ID, generations, maxRemovalFiles, unlimitedBytes)
		if err != nil || len(files) == 0 {
			return err
		}
		request := &wire.RemoveRequest{VolumeId: volume.ID, Files: files, Placement: holder.Placement}
		if verdict != nil {
			request.Surplus, request.OrderToken = true, verdict.orderToken
		}
		orderContext, cancel := context.WithTimeout(ctx, orderTimeout)
		_, err = wire.Remove.Call(orderContext, l.Network.Route(holder.PeerID), request)
		if cancel(); err != nil {
			return fmt.Errorf("remove %d files of volume %016x on peer %016x: %w: %w", len(files), volume.ID, holder.PeerID, errOrderFailed, err)
		}
		update := &catalogpb.CopyUpdate{VolumeId: volume.ID, PeerId: holder.PeerID, Placement: holder.Placement, Removed: []byte(batch)}
		if err := l.updateHolder(ctx, update); err != nil {
			return err
		}
		generations = generations.Subtract(batch)
	}
	return nil
}
