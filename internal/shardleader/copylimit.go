package shardleader

import (
	"context"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/catalog"
	"github.com/selwyn-commons/holdfast/internal/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/roster"
	"github.com/selwyn-commons/holdfast/internal/seqset"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// isRejoining reports whether a holder's copies count toward the limit although it has no slot.
func isRejoining(holder *catalog.Holder, getClass classifier) bool {
	return holder.State == catalog.HolderExpired && getClass(holder).includes(classCounted)
}

func listRejoiningPlacements(volume *catalog.Volume, getClass classifier) (placements seqset.Set) {
	for index := range volume.Holders {
		if holder := &volume.Holders[index]; isRejoining(holder, getClass) {
			placements = placements.Union(seqset.Of(uint64(holder.Placement)))
		}
	}
	return placements
}

func countRejoining(volume *catalog.Volume, getClass classifier) int {
	return int(listRejoiningPlacements(volume, getClass).Count())
}

// listUnwritableFiles returns the live and pending files that the copy limit forbids writing to a peer, which has a
// slot or would take the next one. Every write consults it.
//
// The slots alone enforce the limit unless a holder is rejoining. Then the copies on record do not suffice to decide,
// because a write from an earlier request or leader may be in flight. So each earlier slot counts as a copy, whether or
// not it has the file, beside the copies of the later slots and the rejoining holders. The count that permitted a write
// to the last slot that was written thus includes every other write. Writes from before a return obeyed no such
// order; rejoinInventory accounts for them.
func (l *Leader) listUnwritableFiles(table *roster.Table, volume *catalog.Volume, peerID uint64) seqset.Set {
	if volume.CountSlots() == len(volume.Holders) {
		return ""
	}
	getClass := newClassifier(table)
	rejoiningPlacements := listRejoiningPlacements(volume, getClass)
	isAbsent := func(holder *catalog.Holder) bool {
		return holder.State == catalog.HolderExpired && !isRejoining(holder, getClass)
	}
	inventory := l.findRejoinInventory(volume.ID, rejoiningPlacements)
	others, isEarlier := coverage{live: volume.Live.Union(volume.Pending)}, true
	reserved := l.countReservedSlots(table, volume, peerID, isAbsent)
	for level := range reserved.getMaximum() {
		others.add(reserved.listAtLeast(level + 1))
	}
	for index := range volume.Holders {
		switch holder := &volume.Holders[index]; {
		case holder.PeerID == peerID:
			isEarlier = false
		case isAbsent(holder):
		case holder.State != catalog.HolderExpired && isEarlier:
			others.add(others.live)
		case rejoiningPlacements.IsEmpty():
			others.add(volume.ListPossibleCopies(holder))
		default:
			others.add(volume.ListPossibleCopies(holder).Union(inventory.listUnrecordedFiles(volume, holder)))
		}
	}
	return others.listAtLeast(l.Settings.GetCopyLimit())
}

// countReservedSlots counts, for each file, the spare slots that a peer must leave to the holders that isWaiting selects:
// one for each churn group that the file lacks even with the peer, and that such a holder's copy would add. That copy
// cannot be dropped, so without a slot it would keep its file over the limit.
func (l *Leader) countReservedSlots(table *roster.Table, volume *catalog.Volume, peerID uint64, isWaiting func(*catalog.Holder) bool) coverage {
	reserved, peerIndex := coverage{live: volume.Live}, table.Find(peerID).Index
	if peerIndex < 0 {
		return reserved
	}
	counted, waiting := groupCopies{table.Population.GetFactors(peerIndex).Group: volume.Live}, groupCopies{}
	for _, holder := range volume.Holders {
		switch peer := table.Find(holder.PeerID); {
		case peer.ID == peerID || peer.Index < 0:
		case isWaiting(&holder):
			waiting.add(table.Population.GetFactors(peer.Index).Group, volume.ListCopies(&holder))
		case classifyHolder(&holder, peer).includes(classCounted):
			counted.add(table.Population.GetFactors(peer.Index).Group, volume.ListCopies(&holder))
		}
	}
	for group, copies := range waiting {
		waiting[group] = copies.Subtract(counted[group])
	}
	present, addable := counted.countGroups(volume.Live), waiting.countGroups(volume.Live)
	for level := range min(int(l.Settings.Spare), addable.getMaximum(), wire.AcknowledgementGroups-1) {
		reserved.add(addable.listAtLeast(level + 1).Intersect(present.listBelow(wire.AcknowledgementGroups - level)))
	}
	return reserved
}

// selectWritableFiles returns the files that listUnwritableFiles does not. It locks the roster.
func (l *Leader) selectWritableFiles(volume *catalog.Volume, peerID uint64, files seqset.Set) seqset.Set {
	l.Roster.Read(func(table *roster.Table) { files = files.Subtract(l.listUnwritableFiles(table, volume, peerID)) })
	return files
}

func (l *Leader) newLimitError(volumeID uint64) error {
	return link.Errorf(link.CodeFull, "volume %016x is at the copy limit of %d", volumeID, l.Settings.GetCopyLimit())
}

// addHolder reserves a slot for a peer and returns its placement number. It fails with link.CodeFull if there is no
// slot, or none of files could be written to it.
func (l *Leader) addHolder(ctx context.Context, command *catalogpb.AddHolder, files seqset.Set) (uint32, error) {
	listWritableFiles := func() seqset.Set {
		return l.selectWritableFiles(l.Shard.GetVolume(command.VolumeId), command.PeerId, files)
	}
	err := l.freeSlots(ctx, command.VolumeId, 1)
	if err == nil && listWritableFiles() != files {
		// The slots of other expired peers count as copies.
		err = l.freeSlots(ctx, command.VolumeId, l.Settings.GetCopyLimit())
	}
	if err != nil {
		return 0, err
	}
	if listWritableFiles().IsEmpty() {
		return 0, l.newLimitError(command.VolumeId)
	}
	result, err := catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_AddHolder{AddHolder: command}})
	return result.Placement, err
}

// freeSlots expires holders until a volume has slotCount free slots, and fails with link.CodeFull if it has none.
// Expiry is committed only when a slot is needed, so most peers that return after the departure timeout still
// have their slots and nothing to reconcile.
func (l *Leader) freeSlots(ctx context.Context, volumeID uint64, slotCount int) error {
	for {
		volume := l.Shard.GetVolume(volumeID)
		freeCount := l.Settings.GetCopyLimit() - volume.CountSlots()
		if freeCount >= slotCount {
			return nil
		}
		index := slices.IndexFunc(volume.Holders, func(holder catalog.Holder) bool {
			return l.getClass(&holder).includes(classExpirable) && l.confirmExpiry(ctx, &holder) == nil
		})
		switch {
		case index < 0 && freeCount > 0:
			return nil
		case index < 0:
			return l.newLimitError(volumeID)
		}
		if err := l.changeHolder(ctx, volume, volume.Holders[index].Placement, catalogpb.ChangeHolder_CHANGE_EXPIRE); err != nil {
			return err
		}
	}
}

// confirmExpiry fails if a gateway has seen a holder's peer within the departure timeout.
func (l *Leader) confirmExpiry(ctx context.Context, holder *catalog.Holder) error {
	timeout := l.Settings.GetDepartureTimeout()
	return l.Network.ConfirmAbsence(ctx, holder.PeerID, l.Roster.ConvertToRealTime(timeout, timeout))
}

// expireHolder frees the slot of an expired peer, which listUnwritableFiles would count as a copy.
func (l *Leader) expireHolder(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	if err := l.confirmExpiry(ctx, holder); err != nil {
		return err
	}
	return l.changeHolder(ctx, volume, holder.Placement, catalogpb.ChangeHolder_CHANGE_EXPIRE)
}

// hasRejoiningCopy reports whether a rejoining holder has yet to remove a deleted file. The content then stays in its
// volume, where that copy is counted. The state machine does the same for holders with a slot.
func (l *Leader) hasRejoiningCopy(file *catalogpb.FileRecord) bool {
	return file.State == catalogpb.FileRecord_STATE_DELETED && slices.ContainsFunc(l.Shard.GetVolume(file.VolumeId).Holders, func(holder catalog.Holder) bool {
		return holder.Unremoved.Contains(file.Generation) && isRejoining(&holder, l.getClass)
	})
}
