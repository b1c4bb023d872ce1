package catalog

// This file is the copy limit. Each live or pending file has ShardMeta.CopyLimit slots:
//
//   - A holder is written to only while it has a slot of the file, and it gets one only if one is free.
//   - A copy that exists already, such as a returning holder's, takes a slot even if none is free. The file then has an
//     excess, and accepts no write until an eviction has ended it.
//   - A slot is freed when its holder expires, or has confirmed an order that also fences the writes in flight.

import (
	"cmp"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// SlotLister returns the files for which a holder counts.
type SlotLister func(*Holder) seqset.Set

// ListFiles returns the live and pending generations.
func (v *Volume) ListFiles() seqset.Set { return v.Live.Union(v.Pending) }

// ListExcess returns the files for which more than slotCount holders count.
func (v *Volume) ListExcess(slotCount int, listSlots SlotLister) seqset.Set {
	if len(v.Holders) <= slotCount {
		return ""
	}
	// levels[i] is the files that have more than i slots.
	levels := make([]seqset.Set, slotCount+1)
	for index := range v.Holders {
		slots := listSlots(&v.Holders[index])
		for level := 0; level <= slotCount && !slots.IsEmpty(); level++ {
			if levels[level] != slots {
				levels[level], slots = levels[level].Union(slots), levels[level].Intersect(slots)
			}
		}
	}
	return levels[slotCount]
}

// ListSlots returns the files of which a holder has a slot.
func (v *Volume) ListSlots(holder *Holder) seqset.Set {
	if holder.State == HolderExpired {
		return ""
	}
	return v.ListReturningSlots(holder)
}

// ListReturningSlots returns the files of which an expired holder takes a slot when it rejoins. Empty slots are
// included: a write from before the expiry can still arrive, and only an eviction or a drop fences it.
func (v *Volume) ListReturningSlots(holder *Holder) seqset.Set {
	return v.ListFiles().Subtract(holder.Unreserved)
}

// MakeRetainedSlotLister lists the slots that remain once all holders but unresponsivePeerIDs have confirmed their orders.
func (v *Volume) MakeRetainedSlotLister(unresponsivePeerIDs []uint64) SlotLister {
	return func(holder *Holder) seqset.Set {
		switch {
		case slices.Contains(unresponsivePeerIDs, holder.PeerID):
			return v.ListSlots(holder)
		case holder.Dropping:
			return ""
		}
		return v.ListSlots(holder).Subtract(holder.Unremoved)
	}
}

// listFullFiles returns the files that have no free slot.
func (t *shardTransaction) listFullFiles(volume *Volume) seqset.Set {
	return volume.ListExcess(int(t.meta.CopyLimit)-1, volume.ListSlots)
}

// hasExcessSlot reports whether a holder has a slot of a file with an excess.
func (t *shardTransaction) hasExcessSlot(volume *Volume, holder *Holder) bool {
	return !volume.ListExcess(int(t.meta.CopyLimit), volume.ListSlots).Intersect(volume.ListSlots(holder)).IsEmpty()
}

// giveSlots gives a holder the slots of files, under a placement number for which its peer accepts them.
func (v *Volume) giveSlots(holder *Holder, files seqset.Set) {
	holder.Unreserved, holder.Refused = holder.Unreserved.Subtract(files), holder.Refused.Subtract(files)
	if holder.Fenced {
		v.LastPlacement++
		holder.Placement, holder.Fenced = v.LastPlacement, false
	}
}

// assignSlots distributes the slots of a volume's last generation. previousPeerIDs have yet to remove
// an earlier generation of the same content, so they have a copy already. Unless keepsOfflineSlots is set, the
// slots of the offline ones only count that copy, and are evicted from the start.
func (t *shardTransaction) assignSlots(volume *Volume, previousPeerIDs []uint64, keepsOfflineSlots bool, command *catalogpb.BeginUpload) {
	freeCount, targetCount := int(t.meta.CopyLimit), int(cmp.Or(command.TargetCount, t.meta.CopyLimit))
	for _, hasContent := range [...]bool{true, false} {
		for index := range volume.Holders {
			holder := &volume.Holders[index]
			switch isOnline := !slices.Contains(command.OfflinePeerIds, holder.PeerID); {
			case slices.Contains(previousPeerIDs, holder.PeerID) != hasContent:
			case holder.State == HolderExpired && command.TargetCount == 0:
			case hasContent && (!isOnline || holder.State == HolderExpired):
				if !keepsOfflineSlots {
					holder.Unremoved = holder.Unremoved.Union(seqset.Of(volume.LastGeneration))
				}
				if holder.State != HolderExpired {
					freeCount--
				}
			case hasContent, isOnline && holder.State != HolderExpired && min(freeCount, targetCount) > 0:
				freeCount, targetCount = freeCount-1, targetCount-1
			default:
				holder.Unreserved = holder.Unreserved.Union(seqset.Of(volume.LastGeneration))
			}
		}
	}
}

func (t *shardTransaction) evictCopies(command *catalogpb.EvictCopies) Result {
	volume := t.getVolume(command.VolumeId)
	if volume == nil || volume.FindPlacement(command.Placement) == nil {
		return reject(link.CodeNotFound, "volume %016x has no placement %d", command.VolumeId, command.Placement)
	}
	holder := volume.FindPlacement(command.Placement)
	evicted := volume.ListExcess(int(command.SlotCount), volume.MakeRetainedSlotLister(command.UnresponsivePeerIds))
	evicted = holder.SelectReserved(evicted.Intersect(seqset.Set(command.Generations)))
	needed := volume.ListCopies(holder).Union(holder.Corrupt)
	if verified := volume.FindPeer(command.VerifiedPeerId); verified != nil && verified != holder && verified.IsWritable() {
		needed = t.listIrreplaceable(holder, verified)
	} else if command.VerifiedPeerId != 0 {
		needed = volume.Live
	}
	if evicted = evicted.Subtract(needed); evicted.IsEmpty() {
		return reject(link.CodeConflict, "placement %d has none of the surplus copies in version %d of volume %016x", command.Placement, volume.Version, volume.ID)
	}
	// An order can arrive at any later time, so the decision is final.
	holder = t.editVolume(volume.ID).FindPeer(holder.PeerID)
	holder.Missing, holder.Unremoved = holder.Missing.Union(evicted.Intersect(volume.Live)), holder.Unremoved.Union(evicted)
	if !command.KeepsUndelivered {
		holder.Undelivered = holder.Undelivered.Subtract(evicted)
	}
	return Result{}
}
