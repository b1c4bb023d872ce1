package consensus

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// TestZeroFilledLogSurvivesTornWrites keeps a random part of the unsynced blocks, across new and reused logs.
func TestZeroFilledLogSurvivesTornWrites(t *testing.T) {
	const seed = 1
	random, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
	var values [][]byte
	for round := range 30 {
		options := newDatabaseOptions(disk, 256<<10, slog.New(slog.DiscardHandler))
		db, err := pebble.Open("/", options)
		testutil.RequireNoError(t, err)
		for index, expected := range values {
			actual, closer, err := db.Get(binary.AppendUvarint(nil, uint64(index)))
			if err != nil || !bytes.Equal(actual, expected) {
				t.Fatalf("seed %d, round %d: synced key %d has %d bytes and error %v; expected %d bytes", seed, round, index, len(actual), err, len(expected))
			}
			testutil.RequireNoError(t, closer.Close())
		}
		for range random.IntN(100) {
			value := bytes.Repeat([]byte{byte(1 + len(values)%255)}, random.IntN(20_000))
			testutil.RequireNoError(t, db.Set(binary.AppendUvarint(nil, uint64(len(values))), value, pebble.Sync))
			values = append(values, value)
		}
		testutil.RequireNoError(t, db.Set([]byte("unsynced"), bytes.Repeat([]byte{1}, random.IntN(100_000)), pebble.NoSync))
		disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (round % 3), RNG: random})
		testutil.RequireNoError(t, db.Close())
	}
}
