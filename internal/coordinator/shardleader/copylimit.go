package shardleader

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cluster/copyproof"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// slotManager reserves and frees slots within the copy limit. It is safe for concurrent use.
type slotManager struct {
	*shardAccess

	// absentPeers maps peer IDs to the peertable.Peer that was current when the gateways confirmed their absence.
	absentPeers sync.Map
	// unwrittenSlots is locked after placer.mutex and the peer table.
	unwrittenSlots unwrittenSlotTable
	restoredWrites restoredWrites
}

// listUnwritableFiles returns the files that have an excess, or will have one once the returning holders have rejoined.
func (s *slotManager) listUnwritableFiles(table *peertable.Table, volume *catalog.Volume) seqset.Set {
	return volume.ListExcess(s.Settings.GetCopyLimit(), func(holder *catalog.Holder) seqset.Set {
		if s.mayHaveReturned(holder, table.Find(holder.PeerID)) {
			return volume.ListReturningSlots(holder)
		}
		return volume.ListSlots(holder)
	})
}

// selectWritableFiles returns those of files that may be written to a placement now. It locks the peer table.
func (s *slotManager) selectWritableFiles(volume *catalog.Volume, placement uint32, files seqset.Set) seqset.Set {
	holder := volume.FindPlacement(placement)
	if holder == nil || s.isOutdated(holder.PeerID) {
		return ""
	}
	s.PeerTable.Read(func(table *peertable.Table) { files = files.Subtract(s.listUnwritableFiles(table, volume)) })
	return holder.SelectReserved(files)
}

// reserveSlots gives a peer the free slots of files, and returns its placement number. It fails with link.CodeFull if
// there is none.
func (s *slotManager) reserveSlots(ctx context.Context, volumeID, peerID uint64, files seqset.Set, isStaged bool) (uint32, error) {
	if err := s.expireHolders(ctx, volumeID, files, s.Settings.GetCopyLimit()-1); err != nil {
		return 0, err
	}
	volume := s.getVolume(volumeID)
	if files.Subtract(volume.ListExcess(s.Settings.GetCopyLimit()-1, volume.ListSlots)).IsEmpty() {
		return 0, s.newLimitError(volumeID)
	}
	if !files.Intersect(volume.Pending).IsEmpty() {
		// The volume's other uploads have lost the same holders.
		files = files.Union(volume.Pending)
	}
	command := &catalogpb.AddHolder{VolumeId: volumeID, PeerId: peerID, Staged: isStaged, Generations: []byte(files)}
	result, err := catalog.Propose(ctx, s.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_AddHolder{AddHolder: command}})
	return result.Placement, err
}

// evictEmptySlots commits the eviction of those of a placement's slots of files for which no bytes are on record.
func (s *slotManager) evictEmptySlots(ctx context.Context, volumeID uint64, placement uint32, files seqset.Set) error {
	// Every slot is in excess of a SlotCount of 0.
	command := &catalogpb.EvictCopies{VolumeId: volumeID, Placement: placement, Generations: []byte(files), KeepsUndelivered: true}
	_, err := catalog.Propose(ctx, s.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_EvictCopies{EvictCopies: command}})
	return err
}

// expireHolders expires holders while one of files has more than slotCount slots. Expiry is committed only when a slot
// is needed, so most peers that return after the departure timeout still have their slots and nothing to reconcile.
func (s *slotManager) expireHolders(ctx context.Context, volumeID uint64, files seqset.Set, slotCount int) error {
	for {
		volume := s.getVolume(volumeID)
		if volume.ListExcess(slotCount, volume.ListSlots).Intersect(files).IsEmpty() {
			return nil
		}
		index := slices.IndexFunc(volume.Holders, func(holder catalog.Holder) bool {
			return s.getClass(&holder).includes(classExpirable) && !s.PeerTable.HasRecentGap() && s.confirmAbsence(ctx, holder.PeerID)
		})
		if index < 0 {
			return ctx.Err()
		}
		if err := s.changeHolder(ctx, volume, volume.Holders[index].Placement, catalogpb.ChangeHolder_CHANGE_EXPIRE); ignoreConflict(err) != nil {
			return err
		}
	}
}

// ignoreConflict returns nil if err is the rejection of a command that another one overtook.
func ignoreConflict(err error) error {
	if code := link.GetCode(err); code == link.CodeConflict || code == link.CodeNotFound {
		return nil
	}
	return err
}

// confirmAbsence reports whether no gateway has seen a peer within the departure timeout.
func (s *slotManager) confirmAbsence(ctx context.Context, peerID uint64) bool {
	timeout := s.Settings.GetDepartureTimeout()
	return s.confirmAbsenceFor(ctx, peerID, s.PeerTable.ConvertToRealTime(timeout, timeout))
}

// confirmAbsenceFor is confirmAbsence for a duration in real time.
func (s *slotManager) confirmAbsenceFor(ctx context.Context, peerID uint64, absence time.Duration) bool {
	peer := s.PeerTable.GetPeer(peerID)
	if peer.IsOnline() || s.Network.ConfirmAbsence(ctx, peerID, absence) != nil || ctx.Err() != nil {
		return false
	}
	s.absentPeers.Store(peerID, peer)
	return true
}

// mayHaveReturned reports whether a holder is expired, and its peer's row changed since confirmAbsence last succeeded.
func (s *slotManager) mayHaveReturned(holder *catalog.Holder, peer *peertable.Peer) bool {
	if holder.State != catalog.HolderExpired {
		return false
	}
	row, _ := s.absentPeers.Load(peer.ID)
	return row != *peer
}

// rejoinHolder gives an expired holder its earlier slots, unless its peer is absent. An outdated peer does not rejoin,
// because its excess could not be evicted.
func (s *slotManager) rejoinHolder(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	if s.confirmAbsence(ctx, holder.PeerID) || s.confirmAbsenceSinceLoss(ctx, holder.PeerID) {
		return nil
	}
	if s.isOutdated(holder.PeerID) {
		return fmt.Errorf("expired peer %016x must be upgraded to rejoin", holder.PeerID)
	}
	// A gateway may have a delayed request to drop copies that are needed by now. Each observation fences that too.
	var fence sync.WaitGroup
	defer fence.Wait()
	if s.getClass(holder).includes(classOnline) {
		fence.Go(func() {
			if _, err := copyproof.FenceDrops(ctx, s.Network.Route(holder.PeerID), volume.ID, holder.Placement+1); err != nil {
				s.Logger.Debug("a rejoining holder was not fenced", "error", err)
			}
		})
	}
	return ignoreConflict(s.changeHolder(ctx, volume, holder.Placement, catalogpb.ChangeHolder_CHANGE_REJOIN_ALL_SLOTS))
}

// fenceTransfer frees the slot of a transfer that was abandoned.
func (s *slotManager) fenceTransfer(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	return s.removeStagedHolder(ctx, volume, holder, makePlacementRequest(volume, holder))
}

// suspendTransfer is fenceTransfer, except that the peer keeps the parts of unfinished files for the next transfer.
func (s *slotManager) suspendTransfer(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	return s.removeStagedHolder(ctx, volume, holder, &wire.PlacementRequest{VolumeId: volume.ID, Placement: holder.Placement, KeepsResumableWrites: true})
}

func (s *slotManager) removeStagedHolder(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder, request *wire.PlacementRequest) error {
	err := s.changeHolder(ctx, volume, holder.Placement, catalogpb.ChangeHolder_CHANGE_FENCE)
	if err == nil {
		s.discardStagedFiles(ctx, holder.PeerID, request)
	}
	return err
}

// discardStagedFiles follows a fence. If it fails, the peer's next inventory repeats it.
func (s *slotManager) discardStagedFiles(ctx context.Context, peerID uint64, request *wire.PlacementRequest) {
	ctx, cancel := context.WithTimeout(ctx, discardTimeout)
	defer cancel()
	if _, err := wire.DiscardStaged.Call(ctx, s.Network.Route(peerID), request); err != nil {
		s.Logger.Debug("staged transfer was not discarded", "error", err)
	}
}

func (s *slotManager) forgetHolder(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	return s.changeHolder(ctx, volume, holder.Placement, catalogpb.ChangeHolder_CHANGE_FORGET)
}
