package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestDelimiterDoesNotMatchUploadID(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	makeUploadKey := func(fields ...string) []byte {
		return wire.MakeNameKey(wire.NameTable_NAME_TABLE_UPLOADS, append([]string{"bucket"}, fields...)...)
	}
	for _, key := range []string{"film", "reel0.mov"} {
		requireSuccess(t, shard.db.Set(makeUploadKey(key, "01AB"), []byte("record"), nil))
	}
	page, err := ScanNames(shard.db, &wire.ScanNamesRequest{Prefix: makeUploadKey(""), Delimiter: []byte("0"), Limit: 10})
	requireSuccess(t, err)
	if expected := [][]byte{makeUploadKey("film", "01AB"), makeUploadKey("reel0")}; !slices.EqualFunc(page.Keys, expected, bytes.Equal) {
		t.Errorf("the keys are %q; expected %q", page.Keys, expected)
	}
}

// Each read of a table fails once, in turn. The scan then has every key, or the error.
func TestScanOfVersionsReportsEveryReadError(t *testing.T) {
	const objectCount = 300
	var remainingReads atomic.Int64
	filesystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") && remainingReads.Add(-1) == 0 {
			return errorfs.ErrInjected
		}
		return nil
	}))
	options := &pebble.Options{FS: filesystem, CacheSize: 1, DisableTableStats: true}
	options.Levels[0].BlockSize = 256
	db, err := pebble.Open("", options)
	requireSuccess(t, err)
	defer db.Close()
	for index := range objectCount {
		requireSuccess(t, db.Set(wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, "bucket", fmt.Sprint("photo", index)), nil, pebble.NoSync))
	}
	requireSuccess(t, db.Set(wire.MakeNameKey(wire.NameTable_NAME_TABLE_VERSIONS, "bucket", "z/deleted", "12345678"), nil, pebble.NoSync))
	requireSuccess(t, db.Flush())
	request := &wire.ScanNamesRequest{
		Prefix: wire.MakeNameKey(wire.NameTable_NAME_TABLE_VERSIONS, "bucket", ""), Delimiter: []byte("/"), IncludesObjects: true, Limit: 1000,
	}
	for failedRead := int64(1); ; failedRead++ {
		remainingReads.Store(failedRead)
		page, err := ScanNames(db, request)
		if !errors.Is(err, errorfs.ErrInjected) && (err != nil || len(page.Keys) != objectCount+1) {
			t.Fatalf("with an error in read %d, the scan returned %d keys and %v; expected %d keys or that error", failedRead, len(page.Keys), err, objectCount+1)
		}
		if remainingReads.Load() > 0 {
			if failedRead < 3 {
				t.Fatalf("the scan needed %d reads; expected several", failedRead-1)
			}
			return
		}
	}
}
