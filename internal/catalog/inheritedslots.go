package catalog

// Tombstones are not authenticated, and any peer can list one of any file ID. So recovery counts only those of the peers
// that a delete in the lost history would have reached. The holders cannot tell which those are: the leader frees the slot
// of a peer that has a tombstone before recovery runs.

import (
	"maps"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/seqset"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// recordInheritedSlots adds the present slots to those of earlier rollbacks, whose tombstones may still be unread.
func (t *shardTransaction) recordInheritedSlots(volume *Volume) {
	if !t.hasCatalogVersion3() {
		return
	}
	slots := map[uint64]seqset.Set{}
	for peerID, generations := range volume.InheritedSlots {
		slots[peerID] = generations.Intersect(volume.Live)
	}
	for _, holder := range volume.Holders {
		slots[holder.PeerID] = slots[holder.PeerID].Union(volume.Live.Subtract(holder.Unreserved)).Union(holder.Refused)
	}
	maps.DeleteFunc(slots, func(_ uint64, generations seqset.Set) bool { return generations.IsEmpty() })
	if volume.InheritedSlots = slots; len(slots) == 0 {
		volume.InheritedSlots = nil
	}
}

// isDeleteDisputed reports whether, of the peers that had a slot of generation at a rollback, fewer than wire.MinWitnesses
// list its tombstone, or more list its copy than its tombstone. No slots are known of a generation that recovery recorded.
func isDeleteDisputed(volume *Volume, generation uint64, command *wire.RecoverVolumeRequest) bool {
	var slotCount, tombstoneCount, copyCount int
	for peerID, generations := range volume.InheritedSlots {
		if !generations.Contains(generation) {
			continue
		}
		slotCount++
		if slices.Contains(command.TombstonePeerIds, peerID) {
			tombstoneCount++
		} else if slices.Contains(command.CoveredCopyPeerIds, peerID) {
			copyCount++
		}
	}
	return slotCount > 0 && len(command.TombstonePeerIds) > 0 && tombstoneCount < max(wire.MinWitnesses, copyCount)
}

func encodeInheritedSlots(slots map[uint64]seqset.Set) (records []*wire.PeerCopies) {
	if len(slots) == 0 {
		return nil
	}
	for _, peerID := range slices.Sorted(maps.Keys(slots)) {
		records = append(records, &wire.PeerCopies{PeerId: peerID, Generations: []byte(slots[peerID])})
	}
	return records
}

func decodeInheritedSlots(records []*wire.PeerCopies) map[uint64]seqset.Set {
	if len(records) == 0 {
		return nil
	}
	slots := make(map[uint64]seqset.Set, len(records))
	for _, record := range records {
		slots[record.PeerId] = seqset.Set(record.Generations)
	}
	return slots
}
