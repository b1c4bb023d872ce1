package shardleader

// A peer has one copy of a file in a volume, so a job can overwrite a marked copy of an earlier generation. After a
// rollback, that acknowledgement may have followed the delete of the generation that the job writes.

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/catalog"
	"github.com/selwyn-commons/holdfast/internal/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/seqset"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// adoptOverwrittenMarks gives a job's files the marks of the copies that it would overwrite. It returns the files that
// the job must skip. It verifies each file first, because a marked generation without a copy would block the earlier one's recovery.
func (l *Leader) adoptOverwrittenMarks(ctx context.Context, job *copyJob) (skipped seqset.Set, err error) {
	marks, err := l.listOverwrittenMarks(ctx, job)
	if err != nil {
		l.Logger.Debug("the marks of a destination were not listed", "error", err)
	}
	if len(marks) == 0 {
		return "", nil
	}
	files := seqset.Of(slices.Collect(maps.Keys(marks))...)
	verification := &copyJob{volumeID: job.volumeID, files: files, sourcePeerIDs: job.sourcePeerIDs}
	if err = l.runCopyJob(ctx, verification); err != nil {
		err = fmt.Errorf("verify the files that replace marked copies: %w", err)
	}
	maps.DeleteFunc(marks, func(generation uint64, _ *wire.MarkSummary) bool { return !verification.copied.Contains(generation) })
	if len(marks) > 0 {
		request := &wire.RecoverVolumeRequest{VolumeId: job.volumeID, Marks: marks}
		if _, err := catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_RecoverVolume{RecoverVolume: request}}); err != nil {
			return files, err
		}
	}
	return files.Subtract(verification.copied), err
}

// listOverwrittenMarks returns, by the generation that a job writes, the acknowledgement of its destination's earlier copy.
func (l *Leader) listOverwrittenMarks(ctx context.Context, job *copyJob) (map[uint64]*wire.MarkSummary, error) {
	meta, volume, key := l.Shard.GetMeta(), l.getVolume(job.volumeID), holderKey{job.volumeID, job.destination.PeerID}
	files := job.files.Intersect(volume.Inherited)
	if files.IsEmpty() || meta.CatalogVersion < wire.CatalogVersion3 {
		return nil, nil
	}
	// Most destinations have no mark of a generation that is not live, which a listing of the marks alone shows.
	listingCtx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	listed, err := l.listPeerMarks(listingCtx, key, seqset.Range(1, seqset.MaxValue).Subtract(volume.Live))
	if len(listed) == 0 {
		return nil, err
	}
	marked, err := l.listMarkedCopies(ctx, key, func(entry *wire.FileEntry) bool { return listed[entry.Generation] != 0 })
	marks := map[uint64]*wire.MarkSummary{}
	for _, earlier := range marked {
		file, err := l.readFile(earlier.FileId)
		if err != nil {
			return marks, err
		}
		// A generation above the acknowledgement's number was written after it.
		acknowledgement := min(earlier.Acknowledgement, meta.GenerationBase)
		if file.VolumeId == volume.ID && files.Contains(file.Generation) && earlier.Generation < file.Generation &&
			file.Generation <= acknowledgement && file.Acknowledgement < acknowledgement {
			marks[file.Generation] = &wire.MarkSummary{Acknowledged: acknowledgement}
		}
	}
	return marks, err
}
