package shardleader

import (
	"cmp"
	"context"
	"slices"
	"sync"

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

// compareCopies reports whether the evictions of a plan were examined before the call. If not, it finds those that lose
// no information, and so need no read over a volunteer's uplink: the slot is empty, or its copy equals the remaining one.
func (j *trimJob) compareCopies(ctx context.Context, volume *catalog.Volume, plan evictionPlan) bool {
	var comparisons sync.WaitGroup
	var mutex sync.Mutex
	wasCompared := true
	for key, files := range plan {
		files = files.Intersect(volume.Live).Subtract(j.compared[key]).Subtract(j.listVerifiedFiles(key.remainingPeerID))
		if key.remainingPeerID == 0 || files.IsEmpty() {
			continue
		}
		entries, _, err := j.readManifest(volume.ID, files, maxVolumeFiles, unlimitedBytes)
		if err != nil {
			continue
		}
		if entries = omitSmallestFiles(entries); len(entries) == 0 {
			continue
		}
		j.compared[key], wasCompared = j.compared[key].Union(files), false
		comparisons.Go(func() {
			holder := volume.FindPeer(key.peerID)
			copies := slices.DeleteFunc(entries, func(file *wire.FileEntry) bool { return !holder.HasFile(file.Generation) })
			identical := j.peerClient.observeIdenticalCopies(ctx, volume.ID, key, copies)
			var empty seqset.Set
			if unrecorded := files.Intersect(holder.Missing).Subtract(holder.Corrupt); !unrecorded.IsEmpty() {
				if intact, damaged, err := j.peerClient.listStoredFiles(ctx, makeHolderKey(volume, holder)); err == nil {
					empty = unrecorded.Subtract(intact).Subtract(damaged)
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			j.identical[key], j.empty[key] = addObservation(j.identical[key], identical), j.empty[key].Union(empty)
		})
	}
	comparisons.Wait()
	return wasCompared
}
