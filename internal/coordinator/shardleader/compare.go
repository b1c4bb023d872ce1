package shardleader

import (
	"cmp"
	"context"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxReadBackBytes is the size from which an eviction tries to avoid the read-back of the remaining copies.
const maxReadBackBytes = wire.PartSize

// omitSmallestFiles omits files of less than maxReadBackBytes in all. One call reads hundreds of them, and a comparison takes two for each.
func omitSmallestFiles(entries []*wire.FileEntry) []*wire.FileEntry {
	slices.SortStableFunc(entries, func(left, right *wire.FileEntry) int { return cmp.Compare(left.SealedSize, right.SealedSize) })
	for omittedBytes := int64(0); len(entries) > 0 && omittedBytes+entries[0].SealedSize < maxReadBackBytes; entries = entries[1:] {
		omittedBytes += entries[0].SealedSize
	}
	slices.SortFunc(entries, func(left, right *wire.FileEntry) int { return cmp.Compare(left.Generation, right.Generation) })
	return entries
}

// comparison examines whether an eviction loses no information, and so needs no read over a volunteer's uplink: the slot is
// empty, or its copy equals the remaining one.
type comparison struct {
	files   seqset.Set
	entries []*wire.FileEntry
	// identical and empty are the results.
	identical observation
	empty     seqset.Set
}

// planComparisons returns a comparison for each eviction of plan that has unexamined files and is worth one.
func (j *trimJob) planComparisons(volume *catalog.Volume, plan evictionPlan) map[evictionKey]*comparison {
	comparisons := map[evictionKey]*comparison{}
	for key, files := range plan {
		files = files.Intersect(volume.Live).Subtract(j.compared[key]).Subtract(j.listVerifiedFiles(key.remainingPeerID))
		if key.remainingPeerID == 0 || files.IsEmpty() {
			continue
		}
		entries, _, err := j.readManifest(volume.ID, files, maxVolumeFiles, unlimitedBytes)
		if entries = omitSmallestFiles(entries); err == nil && len(entries) > 0 {
			j.compared[key] = j.compared[key].Union(files)
			comparisons[key] = &comparison{files: wire.ListGenerations(entries), entries: entries}
		}
	}
	return comparisons
}

// runComparison changes only c.
func (j *trimJob) runComparison(ctx context.Context, volume *catalog.Volume, key evictionKey, c *comparison) {
	holder := volume.FindPeer(key.peerID)
	copies := slices.DeleteFunc(c.entries, func(file *wire.FileEntry) bool { return !holder.HasFile(file.Generation) })
	c.identical = j.peerClient.observeIdenticalCopies(ctx, volume.ID, key, copies)
	if unrecorded := c.files.Intersect(holder.Missing).Subtract(holder.Corrupt); !unrecorded.IsEmpty() {
		if intact, damaged, err := j.peerClient.listStoredFiles(ctx, makeHolderKey(volume, holder)); err == nil {
			c.empty = unrecorded.Subtract(intact).Subtract(damaged)
		}
	}
}
