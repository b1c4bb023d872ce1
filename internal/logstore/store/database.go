package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

const (
	databaseDirectoryName  = "log"
	snapshotDirectoryName  = "snapshots"
	damagedDirectoryName   = "log.damaged"
	memTableBytes          = 4 << 20
	maxUnflushedTableCount = 8
)

type statesByGroup = map[uint32]*logstorepb.State

// database is the store from one opening until the first fault.
type database struct {
	options Options
	db      *pebble.DB
	// ctx ends with the first fault, which is its cause.
	ctx  context.Context
	fail context.CancelCauseFunc
	// users counts the requests and goroutines that use db.
	users sync.WaitGroup
	tasks chan *commitTask
	// states has what is synced. The map is replaced, never modified.
	states atomic.Pointer[statesByGroup]
	// unusableLogs has the stored states of the groups that states shows as empty because of damage. It belongs to runCommits.
	unusableLogs statesByGroup
	scrubMutex   sync.Mutex

	transferMutex sync.Mutex
	// transfers has, by group, the snapshots that wait for their next chunk.
	transfers map[uint32]*transfer
}

func openDatabase(ctx context.Context, options Options) (*database, error) {
	d := &database{options: options, tasks: make(chan *commitTask), unusableLogs: statesByGroup{}, transfers: map[uint32]*transfer{}}
	d.ctx, d.fail = context.WithCancelCause(ctx)
	if err := d.loadDirectory(); err != nil || d.ctx.Err() != nil {
		err = cmp.Or(context.Cause(d.ctx), err)
		d.close()
		return nil, fmt.Errorf("opening the log store in %s: %w", options.Directory, err)
	}
	d.users.Go(d.runCommits)
	d.users.Go(d.scrubPeriodically)
	d.users.Go(d.expireTransfers)
	return d, nil
}

func (d *database) loadDirectory() (err error) {
	if err := d.createDirectories(); err != nil {
		return err
	}
	if err := reinstateSnapshots(d.options); err != nil {
		return err
	}
	d.db, err = pebble.Open(d.options.getPath(databaseDirectoryName), &pebble.Options{
		FS:                          newFailStopFS(pebbleutil.WrapFilesystem(d.options.Filesystem), d.fail),
		Logger:                      pebbleLogger{d.options.Logger},
		EventListener:               &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) { d.fail(info.Details) }},
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: maxUnflushedTableCount,
	})
	if err != nil {
		return markOpenError(err)
	}
	if err := d.checkFormatVersion(); err != nil {
		return err
	}
	if err := d.loadStates(); err != nil {
		return err
	}
	// After a fault, the loaded states may not be synced.
	if err := context.Cause(d.ctx); err != nil {
		return err
	}
	if err := d.locateSnapshots(); err != nil {
		return err
	}
	return d.removeUnusedSnapshots()
}

// markOpenError marks a failure of pebble.Open as damage unless the system has caused it. Pebble itself marks neither a
// missing or truncated table, nor what a damaged manifest leads to.
func markOpenError(err error) error {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	if _, isPathError := errors.AsType[*fs.PathError](err); (isSystemError || isPathError) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
}

func (o Options) getPath(elements ...string) string {
	return o.Filesystem.PathJoin(append([]string{o.Directory}, elements...)...)
}

func (d *database) createDirectories() error {
	filesystem := d.options.Filesystem
	if err := pebbleutil.CreateDirectory(filesystem, d.options.Directory); err != nil {
		return err
	}
	return pebbleutil.CreateDirectory(filesystem, d.options.getPath(snapshotDirectoryName))
}

func (d *database) checkFormatVersion() error {
	version, err := readValue(d.db, []byte{versionPrefix})
	switch {
	case err != nil:
		return err
	case d.ctx.Err() != nil: // After a fault, an existing database can appear empty.
		return context.Cause(d.ctx)
	case version == nil:
		return d.db.Set([]byte{versionPrefix}, []byte{formatVersion}, pebble.Sync)
	case !bytes.Equal(version, []byte{formatVersion}):
		return fmt.Errorf("%w %v; this program supports %d", errUnknownFormat, version, formatVersion)
	}
	return nil
}

func (d *database) loadStates() (err error) {
	iterator, err := pebbleutil.NewIterator(d.db, &pebble.IterOptions{LowerBound: makeStateKey(0), UpperBound: []byte{statePrefix + 1}})
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, iterator.Close()) }()
	states := statesByGroup{}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		states[binary.BigEndian.Uint32(iterator.Key()[1:])], err = decodeState(iterator.Value())
	}
	d.states.Store(&states)
	return err
}

func (d *database) getStates() statesByGroup { return *d.states.Load() }

// close requires that no request can begin to use the database.
func (d *database) close() {
	d.fail(nil)
	d.users.Wait()
	for _, abandoned := range d.transfers {
		d.discardTransfer(abandoned)
	}
	if d.db == nil {
		return
	}
	if err := d.db.Close(); err != nil {
		d.options.Logger.Warn("the log store did not close cleanly", "error", err)
	}
}

// readValue returns nil if the key is absent.
func readValue(reader pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

// pebbleLogger logs at debug level, because the store reports its faults itself.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.logger.Debug(fmt.Sprintf(format, args...), "library", "pebble")
}

func (l pebbleLogger) Errorf(format string, args ...any) { l.Infof(format, args...) }

// Fatalf reports a violated invariant: failStopFS hides the faults of the disk that Pebble treats as fatal.
func (pebbleLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
