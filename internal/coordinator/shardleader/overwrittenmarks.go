package shardleader

// A peer has one copy of a file in a volume, so writing or evicting a generation removes a marked copy of an earlier one.
// After a rollback, that acknowledgement may have followed the later generation's delete.

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// adoptOverwrittenMarks gives a job's files the marks of the copies that it would overwrite. It returns the files that
// the job must skip. It verifies each file first, because a marked generation without a copy would block the earlier one's recovery.
func (l *Leader) adoptOverwrittenMarks(ctx context.Context, job *copyJob) (skipped seqset.Set, err error) {
	marks, err := l.listEarlierMarks(ctx, holderKey{job.volumeID, job.destination.PeerID}, job.files)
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

// listEarlierMarks returns, by generation, those of files whose record lacks the acknowledgement of a peer's earlier copy.
func (l *Leader) listEarlierMarks(ctx context.Context, key holderKey, files seqset.Set) (map[uint64]*wire.MarkSummary, error) {
	meta, volume := l.Shard.GetMeta(), l.getVolume(key.volumeID)
	if files = files.Intersect(volume.Inherited); files.IsEmpty() || meta.CatalogVersion < wire.CatalogVersion3 {
		return nil, nil
	}
	// Most peers have no mark of a generation that is not live, which a listing of the marks alone shows.
	listingCtx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	listed, err := l.listPeerMarks(listingCtx, key, seqset.Range(1, seqset.MaxValue).Subtract(volume.Live))
	if len(listed) == 0 {
		return nil, err
	}
	marked, err := l.listMarkedCopies(ctx, key, func(entry *wire.FileEntry) bool { return listed[entry.Generation] != 0 })
	marks := map[uint64]*wire.MarkSummary{}
	for _, earlier := range marked {
		deleted, _, err := l.readManifest(volume.ID, volume.ListDead().Intersect(seqset.Of(earlier.Generation)), 1, 0)
		if err != nil {
			return marks, err
		}
		// No MAC of the later generation could follow a mark that the earlier one's delete has already followed.
		if len(deleted) > 0 && deleted[0].Acknowledgement >= earlier.Acknowledgement {
			continue
		}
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
