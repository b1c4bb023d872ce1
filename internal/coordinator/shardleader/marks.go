package shardleader

// The delivery of marks to the holders that missed an acknowledgement or got their copy later, and the marks that only
// the peers still know after a second rollback.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// deliverMarks sends a holder the marks that it may lack.
func (l *Leader) deliverMarks(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	for remaining := holder.Unmarked; !remaining.IsEmpty(); {
		entries, batch, err := l.readManifest(volume.ID, remaining, maxRemovalFiles, unlimitedBytes)
		if err != nil || len(entries) == 0 {
			return err
		}
		request := &wire.RemoveRequest{VolumeId: volume.ID}
		update := &catalogpb.CopyUpdate{VolumeId: volume.ID, PeerId: holder.PeerID, Marks: map[uint64]uint64{}}
		for _, entry := range entries {
			acknowledgement, isLive, err := l.readAcknowledgement(volume.ID, entry)
			if err != nil {
				return err
			}
			if update.Marks[entry.Generation] = acknowledgement; isLive {
				request.Files = append(request.Files, wire.Mark{Generation: entry.Generation, Acknowledgement: acknowledgement}.Encode())
			}
		}
		orderContext, cancel := context.WithTimeout(ctx, orderTimeout)
		_, err = wire.Remove.Call(orderContext, l.marks.network.Route(holder.PeerID), request)
		if cancel(); err != nil {
			return fmt.Errorf("store %d marks of volume %016x on peer %016x: %w: %w", len(request.Files), volume.ID, holder.PeerID, errOrderFailed, err)
		}
		if err := l.updateHolder(ctx, update); err != nil {
			return err
		}
		remaining = remaining.Subtract(batch)
	}
	return nil
}

// readAcknowledgement returns the number of the last acknowledgement of a manifest entry's generation, if that is live.
func (l *Leader) readAcknowledgement(volumeID uint64, entry *wire.FileEntry) (acknowledgement uint64, isLive bool, err error) {
	file, err := l.readFile(entry.FileId)
	if err != nil || file.State != catalogpb.FileRecord_STATE_COMMITTED || file.VolumeId != volumeID || file.Generation != entry.Generation {
		return 0, false, err
	}
	return file.Acknowledgement, true, nil
}

// adoptPeerMarks records the acknowledgements of files that a peer has marks of and a rollback has lost. The other
// holders then get those marks. It precedes the removal of the peer's copies.
func (l *Leader) adoptPeerMarks(ctx context.Context, key holderKey, files seqset.Set) error {
	meta := l.Shard.GetMeta()
	if files = files.Intersect(l.getVolume(key.volumeID).Inherited); files.IsEmpty() || meta.CatalogVersion < wire.CatalogVersion3 {
		return nil
	}
	listed, err := l.listPeerMarks(ctx, key, files)
	if err != nil {
		return err
	}
	entries, _, err := l.readManifest(key.volumeID, seqset.Of(slices.Collect(maps.Keys(listed))...), maxVolumeFiles, unlimitedBytes)
	if err != nil {
		return err
	}
	request := &wire.RecoverVolumeRequest{VolumeId: key.volumeID, Marks: map[uint64]*wire.MarkSummary{}}
	for _, entry := range entries {
		acknowledgement, isLive, err := l.readAcknowledgement(key.volumeID, entry)
		if err != nil {
			return err
		}
		if isLive && acknowledgement < min(listed[entry.Generation], meta.GenerationBase) {
			request.Marks[entry.Generation] = &wire.MarkSummary{Acknowledged: listed[entry.Generation]}
		}
	}
	if len(request.Marks) > 0 {
		_, err = catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_RecoverVolume{RecoverVolume: request}})
	}
	return err
}

// listPeerMarks returns, by generation, the acknowledgements of files that a peer has marks of.
func (l *Leader) listPeerMarks(ctx context.Context, key holderKey, files seqset.Set) (map[uint64]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	listed := map[uint64]uint64{}
	for request := (&wire.ListFilesRequest{VolumeId: key.volumeID, AfterGeneration: wire.MinMarkGeneration}); ; {
		page, err := wire.ListFiles.Call(ctx, l.Network.Route(key.peerID), request)
		if err != nil {
			return nil, fmt.Errorf("list the marks of volume %016x on peer %016x: %w: %w", key.volumeID, key.peerID, errOrderFailed, err)
		}
		previous := request.AfterGeneration
		for _, entry := range page.RemovedFiles {
			request.AfterGeneration = max(request.AfterGeneration, entry.GetGeneration())
			if mark, isMark := wire.DecodeMark(entry.GetFileId(), entry.GetGeneration()); isMark && files.Contains(mark.Generation) {
				listed[mark.Generation] = mark.Acknowledgement
			}
		}
		if !page.More || request.AfterGeneration == previous {
			return listed, nil
		}
	}
}

// adoptSourceMarks lets the copies that a job makes get their sources' marks. A source that fails must not stop a repair.
func (l *Leader) adoptSourceMarks(ctx context.Context, job *copyJob) {
	if job.files.Intersect(l.getVolume(job.volumeID).Inherited).IsEmpty() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, peerID := range job.sourcePeerIDs {
		calls.Go(func() {
			if err := l.adoptPeerMarks(ctx, holderKey{job.volumeID, peerID}, job.files); err != nil {
				l.Logger.Debug("the marks of a source were not adopted", "error", err)
			}
		})
	}
	calls.Wait()
}
