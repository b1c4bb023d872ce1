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
	var rejoining []uint32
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
		case holder.State == catalog.HolderExpired && peer.isInventoried && !isTransferring && !isEmptyHolder(state, holder):
			if rejoining = append(rejoining, holder.Placement); !holder.Unremoved.IsEmpty() {
				step = m.removeDeadFiles
			}
		case !holder.Unremoved.IsEmpty():
			step = m.removeDeadFiles
		case !peer.isInventoried || isTransferring:
		case isEmptyHolder(state, holder):
			decisions = append(decisions, cleanupStep{m.dropEmptyHolder, holder})
		}
		if step != nil {
			orders = append(orders, cleanupStep{step, holder})
		}
	}
	if len(orders)+len(decisions)+len(rejoining) == 0 {
		return nil
	}
	return func(ctx context.Context) error {
		return errors.Join(m.runCleanup(ctx, volume, orders, decisions), m.rejoinHolders(ctx, volume.ID, rejoining))
	}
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
