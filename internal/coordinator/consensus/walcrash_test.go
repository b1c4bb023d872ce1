package consensus

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// Pebble accepts a damaged tail only in its newest log. A crash during recovery or a change of logs must not leave a
// tail of zeros in an older one.
func TestZeroFilledLogSurvivesCrashAtEveryOperation(t *testing.T) {
	const seed, valueBytes = 1, 30_000
	openDatabase := func(filesystem vfs.FS) *pebble.DB {
		options := newDatabaseOptions(filesystem, 256<<10, slog.New(slog.DiscardHandler))
		db, err := pebble.Open("/", options)
		testutil.RequireNoError(t, err)
		return db
	}
	type crashImage struct {
		disk        *vfs.MemFS
		syncedCount uint64
	}
	var mutex sync.Mutex
	var images []crashImage
	var syncedCount atomic.Uint64
	random, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
	takeImage := func(source *vfs.MemFS) *vfs.MemFS {
		mutex.Lock()
		defer mutex.Unlock()
		image := crashImage{syncedCount: syncedCount.Load()}
		image.disk = source.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
		images = append(images, image)
		return image.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
	}
	for range 3 {
		current := disk
		db := openDatabase(errorfs.Wrap(current, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				takeImage(current)
			}
			return nil
		})))
		for range 20 {
			testutil.RequireNoError(t, db.Set(binary.AppendUvarint(nil, syncedCount.Load()), make([]byte, valueBytes), pebble.Sync))
			syncedCount.Add(1)
		}
		disk = takeImage(current)
		testutil.RequireNoError(t, db.Close())
	}
	for imageIndex, image := range images {
		db := openDatabase(image.disk)
		for index := range image.syncedCount {
			value, closer, err := db.Get(binary.AppendUvarint(nil, index))
			if err != nil || len(value) != valueBytes {
				t.Fatalf("seed %d, image %d: synced key %d has %d bytes and error %v; expected %d bytes", seed, imageIndex, index, len(value), err, valueBytes)
			}
			testutil.RequireNoError(t, closer.Close())
		}
		testutil.RequireNoError(t, db.Close())
	}
	t.Logf("checked %d crash images", len(images))
}
