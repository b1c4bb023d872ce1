package operator

import (
	"context"

	"github.com/selwyn-commons/holdfast/internal/wire"
)

// planMerges returns, by generation, the merges of those duplicates that can be merged now.
func (r *recovery) planMerges(ctx context.Context, volumeID uint64, duplicates []claim, listed *evidence) map[uint64]*wire.Merge {
	merges := map[uint64]*wire.Merge{}
	for _, found := range duplicates {
		if merge := r.planMerge(ctx, volumeID, found, listed.witnesses[found]); merge != nil {
			merges[found.generation] = merge
		}
	}
	return merges
}

// planMerge compares the found copies of a duplicate with the recorded ones, and keeps the side that has more verified
// copies, up to wire.AcknowledgementGroups. It returns nil if the file would then depend on one peer.
func (r *recovery) planMerge(ctx context.Context, volumeID uint64, found claim, witnessIDs []uint64) *wire.Merge {
	shard := wire.GetVolumeShard(volumeID)
	recorded, err := wire.Lookup.Call(ctx, r.getShardLeader(shard), &wire.LookupRequest{Shard: shard, FileId: found.fileID[:], Linearizable: true})
	if err != nil || !recorded.Found {
		// The content is being uploaded. A later run finds the outcome.
		return nil
	}
	recordedCount, foundCount := r.countIntactCopies(ctx, recorded.VolumeId, recorded.File, recorded.PeerIds), 0
	if recordedCount < wire.AcknowledgementGroups {
		foundCount = r.countIntactCopies(ctx, volumeID, found.makeEntry(), witnessIDs)
	}
	if max(recordedCount, foundCount) < wire.MinWitnesses {
		return nil
	}
	return &wire.Merge{RecordedVolumeId: recorded.VolumeId, RecordedGeneration: recorded.File.GetGeneration(), KeepsRecorded: recordedCount >= foundCount}
}

// countIntactCopies reads a file back from each online peer of peerIDs, until wire.AcknowledgementGroups have passed.
func (r *recovery) countIntactCopies(ctx context.Context, volumeID uint64, file *wire.FileEntry, peerIDs []uint64) (count int) {
	for _, peerID := range peerIDs {
		request := &wire.CopyFilesRequest{VolumeId: volumeID, Files: []*wire.FileEntry{file}, SourcePeerIds: []uint64{peerID}}
		if count < wire.AcknowledgementGroups && len(r.readFiles(ctx, request, file.GetSealedSize()).GetGenerations()) > 0 {
			count++
		}
	}
	return count
}
