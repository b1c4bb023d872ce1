package catalog

// After a second rollback, only its own peer's mark protects an acknowledged copy from older tombstones. So each holder
// has the set of generations whose mark it may lack. The leader delivers those marks, and until then the holder's copy
// does not permit the removal of a marked one.

import (
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// readAcknowledgement returns the number of a live generation's last acknowledgement, or zero.
func (t *shardTransaction) readAcknowledgement(volumeID, generation uint64) uint64 {
	return t.readFile(t.readManifestEntry(volumeID, generation).FileId).Acknowledgement
}

// selectAcknowledged returns those of a volume's live generations that have a mark.
func (t *shardTransaction) selectAcknowledged(volume *Volume, generations seqset.Set) seqset.Set {
	if !t.hasCatalogVersion3() || IsOfCurrentTerm(t.meta, volume.ID) {
		return ""
	}
	var acknowledged []uint64
	for generation := range generations.Intersect(volume.Live).All() {
		if t.readAcknowledgement(volume.ID, generation) != 0 {
			acknowledged = append(acknowledged, generation)
		}
	}
	return seqset.Of(acknowledged...)
}

// updateUnmarked applies to a holder in any state, because a peer keeps its marks under every placement number.
func (t *shardTransaction) updateUnmarked(volume *Volume, update *catalogpb.CopyUpdate) {
	holder := volume.FindPeer(update.PeerId)
	if holder == nil || len(update.Unmarked)+len(update.Marks) == 0 {
		return
	}
	var stored []uint64
	for generation, acknowledgement := range update.Marks {
		if holder.Unmarked.Contains(generation) && acknowledgement >= t.readAcknowledgement(volume.ID, generation) {
			stored = append(stored, generation)
		}
	}
	unmarked := holder.Unmarked.Subtract(seqset.Of(stored...)).Union(seqset.Set(update.Unmarked).Intersect(volume.Live))
	if unmarked != holder.Unmarked {
		t.editVolume(volume.ID).FindPeer(update.PeerId).Unmarked = unmarked
	}
}

// listIrreplaceable returns the live generations for which other cannot replace the copy of holder.
func listIrreplaceable(holder, other *Holder) seqset.Set {
	return other.Missing.Union(other.Unmarked.Subtract(holder.Unmarked).Subtract(holder.Missing))
}
