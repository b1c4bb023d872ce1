package operator

import (
	"context"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// A duplicate cannot be merged while a client uploads its content.
const (
	maxMergeAttempts = 3
	mergeRetryDelay  = time.Second
)

// mergeDuplicates merges the duplicates that the reports of volumeIDs count. It modifies volumeIDs.
func (r *recovery) mergeDuplicates(ctx context.Context, volumeIDs []uint64) error {
	for attempt := range maxMergeAttempts {
		volumeIDs = slices.DeleteFunc(volumeIDs, func(id uint64) bool { return r.reports[id].DuplicateFiles == 0 })
		if len(volumeIDs) == 0 || attempt > 0 && !syncutil.Sleep(ctx, mergeRetryDelay) {
			break
		}
		if err := r.recoverVolumes(ctx, volumeIDs, true); err != nil {
			return err
		}
	}
	return ctx.Err()
}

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
	// Within one volume only the later generation can stay, because a removal also covers the file's lower generations.
	isSameVolume, isFoundLater := recorded.VolumeId == volumeID, found.generation > recorded.File.GetGeneration()
	var recordedCount, foundCount int
	if !isSameVolume || !isFoundLater {
		recordedCount = r.countIntactCopies(ctx, recorded.VolumeId, recorded.File, recorded.PeerIds)
	}
	if (!isSameVolume || isFoundLater) && recordedCount < wire.AcknowledgementGroups {
		foundCount = r.countIntactCopies(ctx, volumeID, found.makeEntry(), witnessIDs)
	}
	if max(recordedCount, foundCount) < wire.MinWitnesses {
		return nil
	}
	return &wire.Merge{RecordedVolumeId: recorded.VolumeId, RecordedGeneration: recorded.File.GetGeneration(), KeepsRecorded: recordedCount >= foundCount}
}

// excludeDisputedClaims counts as duplicates, and separates, the claims whose file has an earlier generation without a MAC that
// would win a merge between volumes. A copy does not authenticate its generation, and a later one removes the earlier copies.
func (r *recovery) excludeDisputedClaims(ctx context.Context, volumeID uint64, claims []claim, listed *evidence, undecided seqset.Set, report *RecoveryReport) (undisputed, disputed []claim) {
	undisputed = slices.DeleteFunc(claims, func(c claim) bool {
		peerIDs, requiredCount := listed.listEarlierCopyPeers(c, undecided), min(len(listed.witnesses[c])+1, wire.AcknowledgementGroups)
		isDisputed := len(peerIDs) >= requiredCount && r.countUndamagedCopies(ctx, volumeID, c.makeEntry(), peerIDs) >= requiredCount
		if isDisputed {
			report.DuplicateFiles++
			disputed = append(disputed, c)
		}
		return isDisputed
	})
	return undisputed, disputed
}

// countIntactCopies counts the copies that a gateway reads back.
func (r *recovery) countIntactCopies(ctx context.Context, volumeID uint64, file *wire.FileEntry, peerIDs []uint64) int {
	return r.countCopies(ctx, volumeID, file, peerIDs, func(response *wire.CopyFilesResponse) bool { return len(response.GetGenerations()) > 0 })
}

// countUndamagedCopies includes a copy whose read failed for another reason, such as a gateway's restart.
func (r *recovery) countUndamagedCopies(ctx context.Context, volumeID uint64, file *wire.FileEntry, peerIDs []uint64) int {
	return r.countCopies(ctx, volumeID, file, peerIDs, func(response *wire.CopyFilesResponse) bool { return len(response.GetDamagedGenerations()) == 0 })
}

// countCopies reads a file back from each online peer of peerIDs, until isCounted has accepted wire.AcknowledgementGroups results.
func (r *recovery) countCopies(ctx context.Context, volumeID uint64, file *wire.FileEntry, peerIDs []uint64, isCounted func(*wire.CopyFilesResponse) bool) (count int) {
	for _, peerID := range peerIDs {
		request := &wire.CopyFilesRequest{VolumeId: volumeID, Files: []*wire.FileEntry{file}, SourcePeerIds: []uint64{peerID}}
		if count < wire.AcknowledgementGroups && isCounted(r.readFiles(ctx, request, file.GetSealedSize())) {
			count++
		}
	}
	return count
}
