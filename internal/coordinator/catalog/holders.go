package catalog

import (
	"cmp"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// hasFreeSlot reports whether every present and future file of a volume has a free slot.
func (t *shardTransaction) hasFreeSlot(volume *Volume) bool {
	return volume.CountUnexpired() < int(t.meta.CopyLimit)
}

func (t *shardTransaction) addHolder(command *catalogpb.AddHolder) Result {
	volume := t.getVolume(command.VolumeId)
	if volume == nil {
		return reject(link.CodeNotFound, "volume %016x does not exist", command.VolumeId)
	}
	holder, requested := volume.FindPeer(command.PeerId), seqset.Set(command.Generations)
	reserved := cmp.Or(requested, volume.ListFiles()).Intersect(volume.ListFiles()).Subtract(t.listFullFiles(volume))
	switch {
	case holder != nil && (requested.IsEmpty() || command.Staged || !holder.IsWritable()):
		return reject(link.CodeConflict, "peer %016x already holds volume %016x", command.PeerId, volume.ID)
	case requested.IsEmpty() && !t.hasFreeSlot(volume), !requested.IsEmpty() && reserved.IsEmpty():
		return reject(link.CodeFull, "volume %016x is at the copy limit of %d", volume.ID, t.meta.CopyLimit)
	}
	volume = t.editVolume(volume.ID)
	if holder = volume.FindPeer(command.PeerId); holder == nil {
		holder = volume.addHolder(command.PeerId, HolderActive)
		if holder.Unreserved = volume.ListFiles(); command.Staged {
			holder.State = HolderStaged
		}
	}
	volume.giveSlots(holder, reserved)
	return Result{Placement: holder.Placement}
}

func (t *shardTransaction) changeHolder(command *catalogpb.ChangeHolder) Result {
	volume := t.getVolume(command.VolumeId)
	if volume == nil || volume.FindPlacement(command.Placement) == nil {
		return reject(link.CodeNotFound, "volume %016x has no placement %d", command.VolumeId, command.Placement)
	}
	holder := *volume.FindPlacement(command.Placement)
	var isAllowed, isRemoved, isRenumbered bool
	switch command.Change {
	case catalogpb.ChangeHolder_CHANGE_ACTIVATE:
		isAllowed = holder.State == HolderStaged && !t.hasExcessSlot(volume, &holder)
		holder.State = HolderActive
	case catalogpb.ChangeHolder_CHANGE_FENCE:
		// A peer is told to activate only after CHANGE_ACTIVATE, so a staged holder has no copy and never will.
		isAllowed, isRemoved = holder.State == HolderStaged, true
	case catalogpb.ChangeHolder_CHANGE_EXPIRE:
		isAllowed = holder.State == HolderActive
		holder.State, holder.Undelivered = HolderExpired, ""
	case catalogpb.ChangeHolder_CHANGE_READMIT:
		// The content of an unremoved generation may have moved to another volume since the holder expired.
		isAllowed = holder.State == HolderExpired && !holder.Dropping && holder.Unremoved.IsEmpty() && t.hasFreeSlot(volume)
		holder.State, isRenumbered = HolderActive, true
	case catalogpb.ChangeHolder_CHANGE_REJOIN:
		isAllowed, isRenumbered = holder.State == HolderExpired, true
		absent := holder.Missing.Subtract(holder.Corrupt).Subtract(holder.Unremoved)
		holder.State, holder.Unreserved = HolderActive, holder.Unreserved.Union(absent).Intersect(volume.ListFiles())
	case catalogpb.ChangeHolder_CHANGE_REJOIN_ALL_SLOTS:
		isAllowed, isRenumbered = holder.State == HolderExpired, true
		holder.State = HolderActive
	case catalogpb.ChangeHolder_CHANGE_BEGIN_DROP:
		// An upload may have come to rely on an active holder since the decision. An expired one receives no
		// writes, and is dropped only after its files were verified on other holders.
		isCurrent := holder.State == HolderExpired || volume.Version == command.ExpectedVersion
		isAllowed = holder.HasCopies() && isCurrent && t.isRedundant(volume, &holder)
		holder.Dropping, holder.Undelivered = true, ""
	case catalogpb.ChangeHolder_CHANGE_FINISH_DROP:
		isAllowed, isRemoved = holder.Dropping, true
	case catalogpb.ChangeHolder_CHANGE_CANCEL_DROP:
		isAllowed = holder.Dropping && holder.Missing == volume.Live
		holder.Dropping, isRenumbered = false, true
	case catalogpb.ChangeHolder_CHANGE_REVOKE_DROP:
		isAllowed, isRenumbered = holder.Dropping, true
		holder.Dropping = false
	case catalogpb.ChangeHolder_CHANGE_FORGET:
		isAllowed, isRemoved = holder.State == HolderExpired, true
	case catalogpb.ChangeHolder_CHANGE_UNSPECIFIED:
	}
	if !isAllowed {
		return reject(link.CodeConflict, "%v is not allowed for placement %d in version %d of volume %016x",
			command.Change, command.Placement, volume.Version, volume.ID)
	}
	if command.Change == catalogpb.ChangeHolder_CHANGE_FORGET {
		t.recordForgottenHolder(volume, &holder)
	}
	volume = t.editVolume(volume.ID)
	*volume.FindPlacement(holder.Placement) = holder
	if isRemoved || isRenumbered {
		volume.Holders = slices.DeleteFunc(volume.Holders, func(other Holder) bool { return other.Placement == holder.Placement })
	}
	if command.Change == catalogpb.ChangeHolder_CHANGE_FINISH_DROP && t.hasCatalogVersion5() {
		volume.setEmptiedTime(holder.PeerID, command.EmptiedTimeMs)
	}
	if isRemoved && !holder.Undelivered.IsEmpty() {
		// The peer stays a holder without slots, for the initial copies that waited for the end of this placement.
		successor := volume.addHolder(holder.PeerID, HolderActive)
		successor.Unreserved, successor.Undelivered = volume.ListFiles(), holder.Undelivered
	}
	if isRenumbered {
		// Under the old placement number, the peer refuses evicted files and obeys a delayed drop.
		volume.LastPlacement++
		holder.Placement = volume.LastPlacement
		volume.Holders = append(volume.Holders, holder)
	}
	return Result{}
}

// isRedundant reports whether each live file of which a holder has bytes is on record at another active holder.
func (t *shardTransaction) isRedundant(volume *Volume, holder *Holder) bool {
	uncovered := volume.ListCopies(holder).Union(holder.Corrupt)
	for _, other := range volume.Holders {
		if other.Placement != holder.Placement && other.IsWritable() {
			uncovered = uncovered.Intersect(t.listIrreplaceable(holder, &other))
		}
	}
	return uncovered.IsEmpty()
}

func (t *shardTransaction) updateCopies(command *catalogpb.UpdateCopies) {
	t.meta.RepairBytes += command.RepairBytes
	t.meta.CompletionBytes += command.CompletionBytes
	for _, update := range command.Updates {
		if volume := t.getVolume(update.VolumeId); volume != nil {
			t.applyCopyUpdate(volume, update)
			t.updateUnmarked(t.getVolume(volume.ID), update)
			t.recordRefusals(t.getVolume(volume.ID), update)
		}
	}
}

func (t *shardTransaction) applyCopyUpdate(volume *Volume, update *catalogpb.CopyUpdate) {
	current := volume.FindPeer(update.PeerId)
	if current == nil && update.Placement == 0 && len(update.Listed) > 0 {
		volume = t.editVolume(volume.ID)
		current = volume.addHolder(update.PeerId, HolderExpired)
	}
	if current == nil || update.Placement != 0 && update.Placement != current.Placement {
		return
	}
	if !current.HasCopies() {
		if remaining := current.Undelivered.Subtract(seqset.Set(update.Cancelled)); remaining != current.Undelivered {
			t.editVolume(volume.ID).FindPeer(update.PeerId).Undelivered = remaining
		}
		return
	}
	holder := *current
	stored, listed := seqset.Set(update.Stored).Intersect(holder.Missing).Subtract(holder.Unreserved), seqset.Set(update.Listed)
	for generation := range stored.All() {
		t.meta.WrittenBytes += t.readManifestEntry(volume.ID, generation).SealedSize
	}
	holder.clearMissing(stored.Union(listed.Subtract(holder.Corrupt)).Union(seqset.Set(update.Verified)).Subtract(holder.Unremoved))
	if holder.State == HolderExpired {
		// An order can arrive at any later time, so the decision is final.
		evicted := seqset.Set(update.Evicted).Intersect(volume.Live)
		holder.Missing, holder.Unremoved = holder.Missing.Union(evicted), holder.Unremoved.Union(evicted)
	}
	corrupt := seqset.Set(update.Corrupt).Intersect(volume.Live).Subtract(holder.Unreserved)
	holder.Missing = holder.Missing.Union(seqset.Set(update.Lost).Intersect(volume.Live)).Union(corrupt)
	holder.Corrupt = holder.Corrupt.Union(corrupt)
	holder.Undelivered = holder.Undelivered.Subtract(seqset.Set(update.Cancelled))
	if removed := holder.Unremoved.Intersect(seqset.Set(update.Removed)); !removed.IsEmpty() {
		holder.Unremoved = holder.Unremoved.Subtract(removed)
		if freed := removed.Intersect(volume.ListSlots(&holder)); !freed.IsEmpty() {
			holder.Unreserved, holder.Corrupt, holder.Fenced = holder.Unreserved.Union(freed), holder.Corrupt.Subtract(freed), true
		}
	}
	if !listed.IsEmpty() {
		holder.Unremoved = holder.Unremoved.Union(listed.Intersect(volume.ListDead()).Subtract(volume.Purged))
	}
	holder.Unmarked = holder.Unmarked.Union(t.selectAcknowledged(volume, current.Missing.Subtract(holder.Missing)))
	if found := holder.Unreserved.Intersect(volume.ListCopies(&holder)); !found.IsEmpty() {
		t.editVolume(volume.ID).giveSlots(&holder, found)
	}
	if holder != *current {
		*t.editVolume(volume.ID).FindPeer(update.PeerId) = holder
	}
}
