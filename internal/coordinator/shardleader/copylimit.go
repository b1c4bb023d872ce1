package shardleader

import (
	"context"
	"fmt"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/roster"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// listExcess returns the files that have more slots than the copy limit.
func (l *Leader) listExcess(volume *catalog.Volume) seqset.Set {
	return volume.ListExcess(l.Settings.GetCopyLimit(), volume.ListSlots)
}

// listUnwritableFiles returns the files that have an excess, or will have one once the returning holders have rejoined.
func (l *Leader) listUnwritableFiles(table *roster.Table, volume *catalog.Volume) seqset.Set {
	return volume.ListExcess(l.Settings.GetCopyLimit(), func(holder *catalog.Holder) seqset.Set {
		if l.mayHaveReturned(holder, table.Find(holder.PeerID)) {
			return volume.ListReturningSlots(holder)
		}
		return volume.ListSlots(holder)
	})
}

// selectWritableFiles returns those of files that may be written to a placement now. It locks the roster.
func (l *Leader) selectWritableFiles(volume *catalog.Volume, placement uint32, files seqset.Set) seqset.Set {
	holder := volume.FindPlacement(placement)
	if holder == nil || l.isOutdated(holder.PeerID) {
		return ""
	}
	l.Roster.Read(func(table *roster.Table) { files = files.Subtract(l.listUnwritableFiles(table, volume)) })
	return holder.SelectReserved(files)
}

func (l *Leader) newLimitError(volumeID uint64) error {
	return link.Errorf(link.CodeFull, "volume %016x is at the copy limit of %d", volumeID, l.Settings.GetCopyLimit())
}

// reserveSlots gives a peer the free slots of files, and returns its placement number. It fails with link.CodeFull if
// there is none.
func (l *Leader) reserveSlots(ctx context.Context, volumeID, peerID uint64, files seqset.Set, isStaged bool) (uint32, error) {
	if err := l.expireHolders(ctx, volumeID, files, l.Settings.GetCopyLimit()-1); err != nil {
		return 0, err
	}
	volume := l.getVolume(volumeID)
	if files.Subtract(volume.ListExcess(l.Settings.GetCopyLimit()-1, volume.ListSlots)).IsEmpty() {
		return 0, l.newLimitError(volumeID)
	}
	if !files.Intersect(volume.Pending).IsEmpty() {
		// The volume's other uploads have lost the same holders.
		files = files.Union(volume.Pending)
	}
	command := &catalogpb.AddHolder{VolumeId: volumeID, PeerId: peerID, Staged: isStaged, Generations: []byte(files)}
	result, err := catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_AddHolder{AddHolder: command}})
	return result.Placement, err
}

// evictEmptySlots commits the eviction of those of a placement's slots of files for which no bytes are on record.
func (l *Leader) evictEmptySlots(ctx context.Context, volumeID uint64, placement uint32, files seqset.Set) error {
	// Every slot is in excess of a SlotCount of 0.
	command := &catalogpb.EvictCopies{VolumeId: volumeID, Placement: placement, Generations: []byte(files), KeepsOwed: true}
	_, err := catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_EvictCopies{EvictCopies: command}})
	return err
}

// expireHolders expires holders while one of files has more than slotCount slots. Expiry is committed only when a slot
// is needed, so most peers that return after the departure timeout still have their slots and nothing to reconcile.
func (l *Leader) expireHolders(ctx context.Context, volumeID uint64, files seqset.Set, slotCount int) error {
	for {
		volume := l.getVolume(volumeID)
		if volume.ListExcess(slotCount, volume.ListSlots).Intersect(files).IsEmpty() {
			return nil
		}
		index := slices.IndexFunc(volume.Holders, func(holder catalog.Holder) bool {
			return l.getClass(&holder).includes(classExpirable) && !l.Roster.HasRecentGap() && l.confirmAbsence(ctx, holder.PeerID)
		})
		if index < 0 {
			return ctx.Err()
		}
		if err := l.changeHolder(ctx, volume, volume.Holders[index].Placement, catalogpb.ChangeHolder_CHANGE_EXPIRE); ignoreConflict(err) != nil {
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
func (l *Leader) confirmAbsence(ctx context.Context, peerID uint64) bool {
	peer, timeout := l.Roster.GetPeer(peerID), l.Settings.GetDepartureTimeout()
	if peer.IsOnline() || l.Network.ConfirmAbsence(ctx, peerID, l.Roster.ConvertToRealTime(timeout, timeout)) != nil || ctx.Err() != nil {
		return false
	}
	l.absentPeers.Store(peerID, peer)
	return true
}

// mayHaveReturned reports whether a holder is expired, and its peer's row changed since confirmAbsence last succeeded.
func (l *Leader) mayHaveReturned(holder *catalog.Holder, peer *roster.Peer) bool {
	if holder.State != catalog.HolderExpired {
		return false
	}
	row, _ := l.absentPeers.Load(peer.ID)
	return row != *peer
}

// rejoinHolder gives an expired holder its earlier slots, unless its peer is absent. An outdated peer does not rejoin,
// because its excess could not be evicted.
func (l *Leader) rejoinHolder(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	if l.confirmAbsence(ctx, holder.PeerID) {
		return nil
	}
	if l.isOutdated(holder.PeerID) {
		return fmt.Errorf("expired peer %016x must be upgraded to rejoin", holder.PeerID)
	}
	return ignoreConflict(l.changeHolder(ctx, volume, holder.Placement, catalogpb.ChangeHolder_CHANGE_REJOIN_ALL_SLOTS))
}
