package shardleader

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/catalog"
	"github.com/selwyn-commons/holdfast/internal/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/roster"
	"github.com/selwyn-commons/holdfast/internal/seqset"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	// maxExpiredHolders bounds a volume's record. A forgotten holder that returns is added again by its inventory.
	maxExpiredHolders = 32
	// discardTimeout bounds the order to discard a fenced transfer, which the peer does by itself later.
	discardTimeout = 2 * time.Second
)

// findCleanup returns the task that a volume's holders need next, or nil.
func (m *maintenance) findCleanup(state *volumeState) func(context.Context) error {
	volume := state.volume
	isTransferring := state.work != nil && state.work.transfer.isRunning()
	hasTooManyHolders := len(volume.Holders)-volume.CountSlots() > maxExpiredHolders
	var orders, decisions []cleanupStep
	for index := range volume.Holders {
		holder := &volume.Holders[index]
		var step func(context.Context, *catalog.Volume, *catalog.Holder) error
		switch peer := m.peers[holder.PeerID]; {
		case holder.State == catalog.HolderStaged:
			if !isTransferring {
				step = m.fenceTransfer
			}
		case !peer.IsOnline():
			if hasTooManyHolders && holder.State == catalog.HolderExpired {
				step, hasTooManyHolders = m.forgetHolder, false
			}
		case holder.Dropping:
			step = m.finishDrop
		case !holder.Unremoved.IsEmpty():
			step = m.removeDeadFiles
		case !peer.isInventoried || isTransferring:
		case isEmptyHolder(state, holder):
			decisions = append(decisions, cleanupStep{m.dropEmptyHolder, holder})
		case holder.State == catalog.HolderExpired:
			decisions = append(decisions, cleanupStep{m.rejoinHolder, holder})
		}
		if step != nil {
			orders = append(orders, cleanupStep{step, holder})
		}
	}
	if len(orders)+len(decisions) == 0 {
		return nil
	}
	return func(ctx context.Context) error { return m.runCleanup(ctx, volume, orders, decisions) }
}

// cleanupStep is what one holder needs.
type cleanupStep struct {
	run    func(context.Context, *catalog.Volume, *catalog.Holder) error
	holder *catalog.Holder
}

// runCleanup runs the orders concurrently, and then the decisions until the volume changes. A decision is valid for
// one version of the volume, so of concurrent ones all but one would verify files and then be rejected.
func (l *Leader) runCleanup(ctx context.Context, volume *catalog.Volume, orders, decisions []cleanupStep) error {
	var group errgroup.Group
	for _, step := range orders {
		group.Go(func() error { return step.run(ctx, volume, step.holder) })
	}
	err := group.Wait()
	for _, index := range rand.Perm(len(decisions)) {
		if l.Shard.GetVolume(volume.ID) != volume {
			break
		}
		decisionErr := decisions[index].run(ctx, volume, decisions[index].holder)
		if decisionErr == nil {
			return nil
		}
		err = errors.Join(err, decisionErr)
	}
	return err
}

// isEmptyHolder reports whether a holder occupies a slot for nothing, as after its disk was wiped.
func isEmptyHolder(state *volumeState, holder *catalog.Holder) bool {
	volume := state.volume
	return holder.Missing == volume.Live && holder.Owed.IsEmpty() && volume.Pending.IsEmpty() &&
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

func (l *Leader) finishDrop(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	if _, err := wire.DropVolume.Call(ctx, l.Network.Route(holder.PeerID), makePlacementRequest(volume, holder)); err != nil {
		return fmt.Errorf("drop volume %016x on peer %016x: %w", volume.ID, holder.PeerID, err)
	}
	return l.changeHolder(ctx, volume, holder.Placement, catalogpb.ChangeHolder_CHANGE_FINISH_DROP)
}

func (l *Leader) removeDeadFiles(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	files, generations, err := l.readManifest(volume.ID, holder.Unremoved, maxRemovalFiles, unlimitedBytes)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	if _, err := wire.Remove.Call(ctx, l.Network.Route(holder.PeerID), &wire.RemoveRequest{VolumeId: volume.ID, Files: files}); err != nil {
		return fmt.Errorf("remove %d files of volume %016x on peer %016x: %w", len(files), volume.ID, holder.PeerID, err)
	}
	return l.updateHolder(ctx, &catalogpb.CopyUpdate{
		VolumeId: volume.ID, PeerId: holder.PeerID, Placement: holder.Placement, Removed: []byte(generations),
	})
}

// dropEmptyHolder frees the slot of a holder that has no copy. It asks the peer first, so that a wrong record
// cannot destroy data.
func (l *Leader) dropEmptyHolder(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	if !l.closeIdleVolume(volume) {
		return fmt.Errorf("an upload may be writing to placement %d of volume %016x", holder.Placement, volume.ID)
	}
	if err := l.takeInventory(ctx, holder.PeerID, []uint64{volume.ID}); err != nil {
		return err
	}
	// Bytes that failed verification may still be the best that is left of a file.
	if err := l.verifyElsewhere(ctx, volume, holder, holder.Corrupt); err != nil {
		return err
	}
	return l.changeHolder(ctx, volume, holder.Placement, catalogpb.ChangeHolder_CHANGE_BEGIN_DROP)
}

// rejoinHolder gives a returning holder a slot again. Without one, it drops the holder's copies if that is safe, and
// otherwise leaves them over the limit.
func (l *Leader) rejoinHolder(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	err := l.freeSlot(ctx, volume)
	if err == nil {
		return l.changeHolder(ctx, volume, holder.Placement, catalogpb.ChangeHolder_CHANGE_READMIT)
	}
	if link.GetCode(err) != link.CodeFull {
		return err
	}
	copies := volume.ListCopies(holder)
	if !l.isSpreadElsewhere(volume, copies) {
		return fmt.Errorf("the other holders of volume %016x span fewer than %d churn groups", volume.ID, wire.AcknowledgementGroups)
	}
	if err := l.verifyElsewhere(ctx, volume, holder, copies.Union(holder.Corrupt)); err != nil {
		return err
	}
	// The holders that were verified must not have left meanwhile, or this would be the only reachable copy.
	if !copies.Subtract(l.listOnlineCopies(volume)).IsEmpty() {
		return fmt.Errorf("the verified holders of volume %016x went offline", volume.ID)
	}
	return l.changeHolder(ctx, volume, holder.Placement, catalogpb.ChangeHolder_CHANGE_BEGIN_DROP)
}

// listOnlineCopies returns the files that an online, active holder has.
func (l *Leader) listOnlineCopies(volume *catalog.Volume) (copies seqset.Set) {
	for _, holder := range volume.Holders {
		if peer := l.Roster.GetPeer(holder.PeerID); holder.IsWritable() && peer.IsDependable() {
			copies = copies.Union(volume.ListCopies(&holder))
		}
	}
	return copies
}

// isSpreadElsewhere reports whether each of the files is on active, unexpired holders in three churn groups.
func (l *Leader) isSpreadElsewhere(volume *catalog.Volume, files seqset.Set) bool {
	copiesByGroup := map[int32]seqset.Set{}
	l.Roster.Read(func(table *roster.Table) {
		for _, holder := range volume.Holders {
			if peer := table.Find(holder.PeerID); holder.IsWritable() && peer.Index >= 0 && !peer.Distrusted && peer.State != policy.StateExpired {
				group := table.Population.GetFactors(peer.Index).Group
				copiesByGroup[group] = copiesByGroup[group].Union(volume.ListCopies(&holder))
			}
		}
	})
	groups := coverage{live: volume.Live}
	for _, copies := range copiesByGroup {
		groups.add(copies)
	}
	return groups.listBelow(wire.AcknowledgementGroups).Intersect(files).IsEmpty()
}

// verifyElsewhere reads and verifies files on the online, active holders other than the given one.
func (l *Leader) verifyElsewhere(ctx context.Context, volume *catalog.Volume, excluded *catalog.Holder, files seqset.Set) error {
	if files.IsEmpty() {
		return nil
	}
	job := &copyJob{volumeID: volume.ID, files: files}
	for _, holder := range volume.Holders {
		if peer := l.Roster.GetPeer(holder.PeerID); holder.IsWritable() && peer.IsDependable() && holder.PeerID != excluded.PeerID {
			job.sourcePeerIDs = append(job.sourcePeerIDs, holder.PeerID)
		}
	}
	if !files.Subtract(l.listOnlineCopies(volume)).IsEmpty() || len(job.sourcePeerIDs) == 0 {
		return fmt.Errorf("peer %016x has the only reachable copy of a file of volume %016x", excluded.PeerID, volume.ID)
	}
	err := l.runCopyJob(ctx, job)
	l.recordTransfer(ctx, &catalogpb.UpdateCopies{RepairBytes: job.transferredBytes})
	return err
}
