package operator

// The steps of a recovery that concern whole shards.

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// forgetLostFiles removes the records of the files from before the loss that fsck reports as lost.
func (r *recovery) forgetLostFiles(ctx context.Context) error {
	for shard := range r.shardCount {
		request := &wire.CheckShardRequest{Shard: shard, MaxFindings: MaxFindings}
		for isLast := false; !isLast; {
			page, err := wire.CheckShard.Call(ctx, r.getShardLeader(shard), request)
			if err == nil {
				err = r.forgetFindings(ctx, shard, page.Findings)
			}
			if err != nil {
				return fmt.Errorf("forget the lost files of shard %d: %w", shard, err)
			}
			if len(page.Findings) == MaxFindings {
				last := page.Findings[MaxFindings-1]
				request.AfterVolumeId, request.AfterGeneration = last.VolumeId, last.File.Generation
			} else {
				request.FirstVolumeId, isLast = page.NextVolumeId, page.NextVolumeId == 0
			}
		}
	}
	return nil
}

func (r *recovery) forgetFindings(ctx context.Context, shard uint32, findings []*wire.Finding) error {
	generationsByVolume := map[uint64][]uint64{}
	for _, finding := range findings {
		if slices.Contains(finding.Problems, wire.ProblemLost) {
			generationsByVolume[finding.VolumeId] = append(generationsByVolume[finding.VolumeId], finding.File.Generation)
		}
	}
	for volumeID, generations := range generationsByVolume {
		forgotten, err := wire.ForgetFiles.Call(ctx, r.getShardLeader(shard), &wire.ForgetFilesRequest{Shard: shard, VolumeId: volumeID, Generations: generations})
		if err != nil {
			return err
		}
		r.report.ForgottenFiles += int64(len(forgotten.Generations))
	}
	return nil
}

// removePostponedCopies removes the copies that deletes from before the loss cover, if this run ends the recovery.
func (r *recovery) removePostponedCopies(ctx context.Context) error {
	hasFailedPeer := slices.ContainsFunc(slices.Collect(maps.Values(r.outcomes)), func(outcome peerOutcome) bool { return outcome >= peerFailed })
	if r.isFinishing = r.Finishes && (r.IsForced || r.report.IsComplete() && !hasFailedPeer); !r.isFinishing {
		return nil
	}
	return r.visitVolumes(ctx, slices.Sorted(maps.Keys(r.peersByVolume)), func(ctx context.Context, volumeID uint64) error {
		listed, err := r.classifyFiles(ctx, volumeID, r.listFiles(ctx, volumeID))
		for _, file := range listed[wire.CopyClass_COPY_CLASS_DELETED] {
			r.removeCopies(ctx, volumeID, file)
		}
		return err
	})
}

// recordProgress tells each shard which of peerIDs have no unrecorded copy, and whether the recovery ends. statuses are from the run's start.
func (r *recovery) recordProgress(ctx context.Context, statuses []*wire.RecoveryStatus, peerIDs []uint64) error {
	for _, outcome := range r.outcomes {
		if outcome >= peerFailed {
			r.report.PeersFailed++
		}
	}
	inventoriedIDs := slices.DeleteFunc(peerIDs, func(peerID uint64) bool { return r.outcomes[peerID] != peerInventoried })
	r.report.IsFinished = true
	for shard, status := range statuses {
		progress := &wire.RecoveryProgress{
			Shard: uint32(shard), RollbackTimeMs: status.History.GetRollbackTimeMs(), InventoriedPeerIds: inventoriedIDs,
			AreFilesRecovered: r.Finishes && (r.IsForced || r.report.IsComplete()),
		}
		status, err := wire.FinishRecovery.Call(ctx, r.getShardLeader(progress.Shard), progress)
		if err == nil && r.OnFile != nil {
			err = r.reportRecordedFiles(ctx, progress.Shard)
		}
		if err != nil {
			return fmt.Errorf("record the progress of shard %d: %w", shard, err)
		}
		r.report.AwaitedPeers = max(r.report.AwaitedPeers, status.AwaitedPeerCount)
		r.report.IsFinished = r.report.IsFinished && !status.History.GetMayLackFiles()
	}
	return nil
}

// reportRecordedFiles includes the files of commands whose responses were lost, in this run or an interrupted one.
func (r *recovery) reportRecordedFiles(ctx context.Context, shard uint32) error {
	for request := (&wire.ListRecoveredFilesRequest{Shard: shard}); ; {
		page, err := wire.ListRecoveredFiles.Call(ctx, r.getShardLeader(shard), request)
		if err != nil || len(page.Files) == 0 {
			return err
		}
		for _, recorded := range page.Files {
			file, err := describeFile(recorded.FileId, recorded.Sha256, recorded.SealedSize)
			if err == nil {
				err = r.OnFile(file)
			}
			if err != nil {
				return err
			}
			request.AfterFileId = recorded.FileId
		}
	}
}
