// Package scratch has a sorted table for one run of a command, whose memory does not grow with its rows.
//
// A table starts in memory, and moves to a temporary directory once it is large. It is not safe for concurrent use.
package scratch

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
)

const (
	// maxMemoryBytes bounds the keys and values of a table that has no directory.
	maxMemoryBytes = 8 << 20
	// minFreeBytes is the space that a table leaves for its flushes and compactions, which Pebble repeats forever on a full disk.
	minFreeBytes = 256 << 20
)

// Table maps strings to bytes. The zero value is an empty table. After a failure it appears empty, and GetError has the cause.
type Table struct {
	// database is nil until the first row.
	database *pebble.DB
	// directory is empty while the table is in memory.
	directory string
	// uncheckedBytes were written since the last check of the table's space.
	uncheckedBytes int
	err            error
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func (t *Table) openDatabase(filesystem vfs.FS) {
	t.database, t.err = pebble.Open(t.directory, &pebble.Options{FS: filesystem, DisableWAL: true, Logger: silentLogger{pebble.DefaultLogger}})
}

// ensureSpace checks the disk, and moves the table there unless it has a directory.
func (t *Table) ensureSpace() {
	freeBytes, _, err := fsutil.GetDiskSpace(os.TempDir())
	if err == nil && freeBytes < minFreeBytes {
		err = fmt.Errorf("it has %d bytes free; expected at least %d", freeBytes, minFreeBytes)
	}
	if t.err, t.uncheckedBytes = err, 0; err != nil || t.directory != "" {
		return
	}
	if t.directory, t.err = os.MkdirTemp("", "holdfast-names-"); t.err != nil {
		return
	}
	source := Table{database: t.database}
	t.openDatabase(vfs.Default)
	for key, value := range source.Scan("") {
		t.Set(key, value)
	}
	t.err = cmp.Or(t.err, source.err, source.Close())
}

// Set adds or replaces a row. It must not be called during a Scan.
func (t *Table) Set(key string, value []byte) {
	t.uncheckedBytes += len(key) + len(value)
	switch {
	case t.err != nil:
	case t.database == nil:
		t.openDatabase(vfs.NewMem())
	case t.uncheckedBytes > maxMemoryBytes:
		t.ensureSpace()
	}
	if t.err == nil {
		t.err = t.database.Set([]byte(key), value, pebble.NoSync)
	}
}

// Get returns an empty value for an absent key.
func (t *Table) Get(key string) []byte {
	if t.database == nil || t.err != nil {
		return nil
	}
	value, closer, err := t.database.Get([]byte(key))
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			t.err = err
		}
		return nil
	}
	defer closer.Close()
	return bytes.Clone(value)
}

// Scan iterates over the rows from firstKey on, in the order of their keys' bytes. Each value is valid until the next one.
func (t *Table) Scan(firstKey string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		if t.database == nil || t.err != nil {
			return
		}
		rows, err := pebbleutil.NewIterator(t.database, &pebble.IterOptions{LowerBound: append([]byte(nil), firstKey...)})
		if t.err = err; err != nil {
			return
		}
		defer func() { t.err = cmp.Or(t.err, rows.Close()) }()
		for hasRow := rows.First(); hasRow && yield(string(rows.Key()), rows.Value()); {
			hasRow = rows.Next()
		}
	}
}

// ListKeys is an iter.Seq of all keys, in the order of Scan.
func (t *Table) ListKeys(yield func(string) bool) {
	t.Scan("")(func(key string, _ []byte) bool { return yield(key) })
}

// GetError returns the first failure.
func (t *Table) GetError() error {
	if t.err == nil {
		return nil
	}
	return fmt.Errorf("keep the list of names in %s; set TMPDIR to a directory with free space: %w", os.TempDir(), t.err)
}

// Close removes the table.
func (t *Table) Close() (err error) {
	if t.database != nil {
		err = t.database.Close()
	}
	return errors.Join(err, os.RemoveAll(t.directory))
}
