package shardleader

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// wrongShardRemovalTimeout bounds the delay that a stalled holder adds to a delete.
const wrongShardRemovalTimeout = 2 * time.Second

// mayHaveWrongShardCopies reports whether a peer may have this shard's files in volumes that its inventory omits. Only
// holdfast recover lists those. The peer is asked only during a recovery, because the result has no other use.
func (l *Leader) mayHaveWrongShardCopies(ctx context.Context, peerID uint64) bool {
	meta := l.Shard.GetMeta()
	if !l.IsShardCountUnverified || !meta.History.GetMayLackFiles() {
		return l.IsShardCountUnverified
	}
	response, err := wire.ListVolumes.Call(ctx, l.Network.Route(peerID), &wire.Empty{})
	return err != nil || slices.ContainsFunc(response.VolumeIds, func(volumeID uint64) bool { return wire.GetVolumeShard(volumeID) != meta.Shard })
}

// listWrongShardCopies must precede a delete by hash, which erases these records.
func (l *Leader) listWrongShardCopies(request *wire.DeleteFileRequest) (records []*wire.RecoverVolumeRequest, err error) {
	meta := l.Shard.GetMeta()
	if len(request.Reference) > 0 || meta.History.GetRollbackTimeMs() == 0 {
		return nil, nil
	}
	err = l.Group.View(func(reader pebble.Reader) (err error) {
		records, err = catalog.ListWrongShardCopies(reader, meta.Shard, request.FileId)
		return err
	})
	return records, err
}

// removeWrongShardCopies follows a committed delete, so that a later restore does not recover the file from these copies.
func (l *Leader) removeWrongShardCopies(ctx context.Context, records []*wire.RecoverVolumeRequest) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), wrongShardRemovalTimeout)
	defer cancel()
	var orders sync.WaitGroup
	for _, record := range records {
		order := &wire.RemoveRequest{VolumeId: record.VolumeId, Files: slices.Concat(record.Files, l.makeCoveringMACs(record))}
		for _, copies := range record.Copies {
			orders.Go(func() {
				if _, err := wire.Remove.Call(ctx, l.Network.Route(copies.PeerId), order); err != nil {
					l.Logger.Warn("a deleted file's copy in another shard's volume was not removed",
						"peer", fmt.Sprintf("%016x", copies.PeerId), "volume", fmt.Sprintf("%016x", record.VolumeId), "error", err)
				}
			})
		}
	}
	orders.Wait()
}

// makeCoveringMACs returns at most one MAC, with which a later recovery removes the copies whose holders miss the order.
// It does not name record's generation: that is the peers' own claim, and a MAC for a false one would kill another file's.
func (l *Leader) makeCoveringMACs(record *wire.RecoverVolumeRequest) []*wire.FileEntry {
	bound := &wire.FileEntry{FileId: record.Files[0].FileId, Generation: catalog.GetRestoreBase(l.Shard.GetMeta())}
	if bound.Generation <= record.Files[0].Generation {
		return nil
	}
	// The bound gets no tombstone, because the pages of ListFiles require distinct generations.
	return wire.AppendTombstoneMACs(l.Key, record.VolumeId, []*wire.FileEntry{bound})[1:]
}
