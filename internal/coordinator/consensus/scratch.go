package consensus

import (
	"context"
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// scratchCacheBytes includes the memory tables.
const scratchCacheBytes = 96 << 20

// CreateScratchDatabase returns a database in an empty directory, with the chunks of records that produce writes in key
// order. It is for a state machine outside a Host, and does not survive a crash.
func CreateScratchDatabase(directory string, produce func(write func(records []byte) error) error) (*pebble.DB, error) {
	options := newDatabaseOptions(vfs.Default, maxMemTableBytes, slog.New(slog.DiscardHandler))
	options.CacheSize, options.DisableWAL = scratchCacheBytes, true
	db, err := pebble.Open(options.FS.PathJoin(directory, "database"), options)
	if err != nil {
		return nil, err
	}
	staged := newStagedSnapshot(options, directory, 0)
	err = produce(func(records []byte) error { return DecodeRecords(records, staged.addRecord) })
	if err = errors.Join(err, staged.finishTable()); err == nil {
		err = db.Ingest(context.Background(), staged.paths)
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}
