package consensus

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const isolatedAddress = "127.0.0.1:1"

// isolatedVoters lack a quorum, because no host has the second address. So the replicas keep their seeds.
var isolatedVoters = []string{isolatedAddress, "127.0.0.1:2"}

func openIsolatedHost(t *testing.T, filesystem vfs.FS) *Host {
	t.Helper()
	pool := link.NewPool(nil)
	pool.Close()
	host, err := Open(Config{
		Directory: "/data", Address: isolatedAddress, Pool: pool, Logger: slog.New(slog.DiscardHandler), CacheBytes: MinCacheBytes,
		NewStateMachine: func(uint32) StateMachine { return &testMachine{} }, filesystem: filesystem,
	}, link.NewMux())
	testutil.RequireNoError(t, err)
	return host
}

// prepareGroups prepares replicas whose imported seedKey has value.
func prepareGroups(t *testing.T, host *Host, restoreID uint64, restoreTime time.Time, value string, groupIDs ...uint32) {
	t.Helper()
	groups := map[uint32]RestoreOptions{}
	for _, groupID := range groupIDs {
		records := protowire.AppendString(protowire.AppendBytes(nil, seedKey), value)
		testutil.RequireNoError(t, host.ImportChunk(groupID, restoreID, Chunk{IsLast: true, Records: records}))
		groups[groupID] = RestoreOptions{Voters: isolatedVoters, Time: restoreTime, ImportID: restoreID}
	}
	testutil.RequireNoError(t, host.PrepareRestore(restoreID, groups))
}

// readSeeds returns the value of seedKey in each replica, by group ID.
func readSeeds(t *testing.T, host *Host) map[uint32]string {
	t.Helper()
	seeds := map[uint32]string{}
	for _, group := range host.ListGroups() {
		testutil.RequireNoError(t, group.View(func(reader pebble.Reader) error {
			value, closer, err := reader.Get(seedKey)
			if err != nil {
				return err
			}
			seeds[group.ID()] = string(value)
			return closer.Close()
		}))
	}
	return seeds
}

func TestCrashAtAnyStepOfRestoreKeepsAllReplicasOrAllSuccessors(t *testing.T) {
	t.Parallel()
	const restoreID = 5
	earlier, restored := map[uint32]string{1: "seed", 2: "seed"}, map[uint32]string{2: "restored", 3: "restored"}
	disk := vfs.NewCrashableMem()
	host := openIsolatedHost(t, disk)
	for groupID := range earlier {
		testutil.RequireNoError(t, host.Bootstrap(groupID, isolatedVoters, nil, writeTestSeed))
	}
	testutil.RequireNoError(t, host.writeTombstone(3, &logstorepb.Configuration{Index: 9, Voters: isolatedVoters[1:]}))
	testutil.RequireNoError(t, host.Close())

	var mutex sync.Mutex
	var crashedDisks []*vfs.MemFS
	random := rand.New(rand.NewPCG(1, 2))
	host = openIsolatedHost(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		// Pebble keeps each database consistent, so the steps are the changes of the host's directory.
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Count(operation.Path, "/") <= 2 {
			mutex.Lock()
			defer mutex.Unlock()
			crashedDisks = append(crashedDisks, disk.CrashClone(vfs.CrashCloneCfg{}), disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random}))
		}
		return nil
	})))
	prepareGroups(t, host, restoreID, time.Now(), "restored", 2, 3)
	prepared := disk.CrashClone(vfs.CrashCloneCfg{})
	testutil.RequireNoError(t, host.CommitRestore(restoreID))
	committed := disk.CrashClone(vfs.CrashCloneCfg{})
	testutil.RequireNoError(t, host.Close())

	for index, crashed := range append(crashedDisks, prepared, committed) {
		host := openIsolatedHost(t, crashed)
		seeds, isPrepared := readSeeds(t, host), host.GetPreparedRestore() == restoreID
		if !maps.Equal(seeds, restored) && (!maps.Equal(seeds, earlier) || crashed == committed || crashed == prepared && !isPrepared) {
			t.Fatalf("after crash %d the replicas are %v, and isPrepared is %t; expected %v or %v", index, seeds, isPrepared, earlier, restored)
		}
		if isPrepared {
			testutil.RequireNoError(t, host.CommitRestore(restoreID))
			if seeds := readSeeds(t, host); !maps.Equal(seeds, restored) || host.getTombstone(3) != nil {
				t.Fatalf("after crash %d and a commit the replicas are %v; expected %v, without a tombstone", index, seeds, restored)
			}
		}
		testutil.RequireNoError(t, host.Close())
	}
}

func TestCommitOfSupersededRestoreChangesNoReplica(t *testing.T) {
	t.Parallel()
	host, now := openIsolatedHost(t, vfs.NewMem()), time.Now()
	defer host.Close()
	prepareGroups(t, host, 1, now, "first", 1)
	prepareGroups(t, host, 2, now, "second", 1, 2)
	if err := host.CommitRestore(1); link.GetCode(err) != link.CodeAborted {
		t.Fatalf("the commit of the replaced restore returned %v; expected CodeAborted", err)
	}
	testutil.RequireNoError(t, host.Restore(1, RestoreOptions{Voters: isolatedVoters, Time: now.Add(time.Hour), Seed: writeTestSeed}))
	testutil.RequireNoError(t, host.CommitRestore(2))
	if seeds := readSeeds(t, host); !maps.Equal(seeds, map[uint32]string{1: "seed"}) {
		t.Fatalf("the replicas are %v; expected only that of the later loss", seeds)
	}
}
