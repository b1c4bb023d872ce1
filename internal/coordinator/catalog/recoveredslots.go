package catalog

// An upload transfers the slots of the offline peers that have yet to remove the content from another volume. A second
// rollback loses that, so recovery transfers them again.

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// transferRecoveredSlots precedes the commit of a found generation. previous is the file's record, without a generation.
// As in an upload, at most the spare slots are transferred, so that dead copies never displace the target copies.
func (t *shardTransaction) transferRecoveredSlots(volume *Volume, generation uint64, previous *catalogpb.FileRecord, command *wire.RecoverVolumeRequest) {
	if command.TargetCount == 0 {
		return
	}
	found := seqset.Of(generation)
	for index := range volume.Holders {
		// Such a holder's slots may be transferred ones, which do not show that the lost history wrote to it.
		if holder := &volume.Holders[index]; hasOnlyEmptySlots(volume, holder) {
			holder.Unreserved = holder.Unreserved.Union(found)
		}
	}
	previousVolume := t.getVolume(previous.VolumeId)
	if previousVolume == nil || previous.VolumeId == volume.ID {
		return
	}
	freeCount := int(t.meta.CopyLimit) - int(command.TargetCount)
	for _, peerID := range t.listRestoredSlots(previousVolume, previous.Generation) {
		holder := volume.FindPeer(peerID)
		if freeCount <= 0 || !slices.Contains(command.OfflinePeerIds, peerID) || holder != nil && !holder.Unreserved.Contains(generation) {
			continue
		}
		if holder == nil {
			holder = volume.addHolder(peerID, HolderActive)
			holder.Unreserved = volume.ListFiles()
		}
		// The peer may have the found generation too. Its inventory shows that, so the slot is not evicted.
		volume.giveSlots(holder, found)
		holder.Missing = holder.Missing.Union(found)
		freeCount--
	}
}

// hasOnlyEmptySlots reports whether a holder has slots of live files, and none with a recorded, damaged or owed copy.
func hasOnlyEmptySlots(volume *Volume, holder *Holder) bool {
	if holder.Missing.IsEmpty() || !holder.Owed.IsEmpty() || !holder.Corrupt.IsEmpty() {
		return false
	}
	slots := volume.Live.Subtract(holder.Unreserved)
	return !slots.IsEmpty() && slots.Subtract(holder.Missing).IsEmpty()
}
