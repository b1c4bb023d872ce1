package shardleader

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/cluster/lease"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxListedDeletes is the most deletes of one shard in one response; a gateway that is further behind drops its cache.
const maxListedDeletes = 16384

// deleteFeed is the lease.Source of a shard's deletes. Every gateway gets all of them, because followers and the location index
// answer lookups too, and a gateway needs the tombstones for an outage.
type deleteFeed struct {
	shard    *catalog.Shard
	viewer   catalog.Viewer
	cursorID uint64
}

func (f deleteFeed) GetCursor(request *wire.RenewLeasesRequest) lease.Cursor {
	if meta := f.shard.GetMeta(); meta.Epoch == request.Epoch {
		return lease.Cursor{ID: f.cursorID, Count: meta.DeleteCount}
	}
	return lease.Cursor{}
}

// ListChanges continues the cursor of an earlier term, because the count of deletes is replicated.
func (f deleteFeed) ListChanges(_ *wire.RenewLeasesRequest, after lease.Cursor) (*wire.LeaseUpdate, error) {
	update := &wire.LeaseUpdate{CursorId: f.cursorID, CursorCount: f.shard.GetMeta().DeleteCount, DropAll: true}
	if after.ID == 0 || after.Count > update.CursorCount || update.CursorCount-after.Count > maxListedDeletes {
		return update, nil
	}
	return update, f.viewer.View(func(reader pebble.Reader) error {
		files, isComplete, err := catalog.ListDeletes(reader, after.Count, update.CursorCount)
		update.Files, update.DropAll = files, !isComplete
		return err
	})
}
