package names

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// catalogCluster runs the shards' real state machines. Its calls take random times.
type catalogCluster struct {
	gateway.Cluster
	directory atomic.Pointer[wire.Directory]
	shards    []*link.Mux
	// failedGroup is the ID of a group that answers no call, or zero.
	failedGroup          atomic.Uint32
	callCount, nameCount atomic.Int64

	mutex  sync.Mutex
	random *rand.Rand
}

func startCatalogShard(t *testing.T, index uint32, directory *wire.Directory) *link.Mux {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, db.Close()) })
	state, mux, seed := catalog.NewShard(), link.NewMux(), db.NewBatch()
	testutil.RequireNoError(t, errors.Join(catalog.SeedShard(seed, index, directory), seed.Commit(nil), state.Load(db)))
	wire.GetNames.Handle(mux, func(_ context.Context, request *wire.GetNamesRequest) (*wire.GetNamesResponse, error) {
		return catalog.GetNames(db, request.Keys)
	})
	wire.ScanNames.Handle(mux, func(_ context.Context, request *wire.ScanNamesRequest) (*wire.ScanNamesResponse, error) {
		return catalog.ScanNames(db, request)
	})
	var mutex sync.Mutex
	wire.ApplyName.Handle(mux, func(_ context.Context, request *wire.ApplyNameRequest) (*wire.NameResult, error) {
		mutex.Lock()
		defer mutex.Unlock()
		data, _ := proto.Marshal(&catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_Name{Name: request.Command}})
		batch := db.NewIndexedBatch()
		result, err := state.Apply(batch, data)
		err = errors.Join(err, result.(catalog.Result).Err, batch.Commit(nil))
		state.Publish()
		return result.(catalog.Result).Name, err
	})
	for _, command := range []*wire.NameCommand{
		{Command: &wire.NameCommand_ExtendNameIndex{ExtendNameIndex: &wire.ExtendNameIndex{}}},
		{Command: &wire.NameCommand_SetBucket{SetBucket: &wire.SetBucket{Bucket: testBucket, Record: &wire.BucketRecord{State: wire.BucketRecord_STATE_ACTIVE, Version: 1}}}},
	} {
		_, err := wire.ApplyName.Call(t.Context(), mux, &wire.ApplyNameRequest{Command: command})
		testutil.RequireNoError(t, err)
	}
	return mux
}

func startCatalogCluster(t *testing.T, shardCount uint32, seed uint64) *catalogCluster {
	c, directory := &catalogCluster{random: rand.New(rand.NewPCG(seed, 1))}, &wire.Directory{
		Epoch: 1, CatalogVersion: wire.CatalogVersion5, Settings: &wire.Settings{ShardCount: shardCount},
	}
	c.directory.Store(directory)
	for index := range shardCount {
		c.shards = append(c.shards, startCatalogShard(t, index, directory))
	}
	return c
}

func (c *catalogCluster) WaitForDirectory(context.Context) (*wire.Directory, error) {
	return c.directory.Load(), nil
}

func (c *catalogCluster) GetLeader(groupID uint32) link.Caller {
	return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		if c.callCount.Add(1); groupID == c.failedGroup.Load() {
			return link.Response{}, errors.New("the shard has no leader")
		}
		c.mutex.Lock()
		delay := time.Duration(c.random.Int64N(int64(time.Millisecond) << c.random.IntN(8)))
		c.mutex.Unlock()
		time.Sleep(delay)
		return c.shards[wire.GetGroupShard(groupID)].Call(context.WithoutCancel(ctx), request)
	})
}

func (c *catalogCluster) editDirectory(edit func(*wire.Directory)) {
	next := proto.CloneOf(c.directory.Load())
	next.Version++
	edit(next)
	c.directory.Store(next)
}

func (c *catalogCluster) setQuota(quotaBytes int64) {
	c.editDirectory(func(directory *wire.Directory) { directory.BucketQuotaBytes = map[string]int64{testBucket: quotaBytes} })
}

func (c *catalogCluster) startGateway(t *testing.T) *Store {
	store := New(Config{Cluster: c})
	t.Cleanup(store.Close)
	return store
}

// writeObject commits a new name with size bytes. Its file does not exist.
func (c *catalogCluster) writeObject(ctx context.Context, store *Store, size int64) (*shard, error) {
	name := Name{testBucket, fmt.Sprint(c.nameCount.Add(1))}
	shard, err := store.findShard(ctx, name)
	if err != nil {
		return nil, err
	}
	change := newPutChange(name, &Object{FileId: make([]byte, 32), Size: size, Reference: wire.NewReference(shard.index, time.Now())}, nil)
	_, err = store.commitWithinQuota(ctx, shard, objectWrite{change: change}, change, time.Time{})
	return shard, err
}

// requireExactAdmission writes size bytes while no other write runs, and requires that to succeed exactly if it fits.
func (c *catalogCluster) requireExactAdmission(t *testing.T, store *Store, size int64) {
	t.Helper()
	usage, err := store.GetUsage(t.Context(), testBucket)
	testutil.RequireNoError(t, err)
	isFitting := usage.QuotaBytes == nil || usage.SumBytes()+size <= *usage.QuotaBytes
	if _, err := c.writeObject(t.Context(), store, size); isFitting && err != nil || !isFitting && !errors.Is(err, ErrQuotaExceeded) {
		t.Fatalf("a write of %d bytes beside %d returned %v; the quota is %v", size, usage.SumBytes(), err, c.directory.Load().BucketQuotaBytes)
	}
}

func TestWriteUnderQuotaNeedsOnlyItsShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount, failedShard, writeCount = 8, 3, 100
		cluster := startCatalogCluster(t, shardCount, 1)
		store := cluster.startGateway(t)
		cluster.setQuota(1e9)
		cluster.requireExactAdmission(t, store, 1000)
		cluster.failedGroup.Store(wire.GetShardGroup(failedShard))
		startCount := cluster.callCount.Load()
		for range writeCount {
			if shard, err := cluster.writeObject(t.Context(), store, 1000); (err != nil) != (shard.index == failedShard) {
				t.Fatalf("a write to shard %d returned %v; only shard %d is down", shard.index, err, failedShard)
			}
		}
		// Each write has a fence and a commit. The cancellations of the failed writes are repeated in the background.
		if callCount := cluster.callCount.Load() - startCount; callCount > 3*writeCount {
			t.Errorf("%d writes made %d calls; expected at most 3 each", writeCount, callCount)
		}
	})
}

func TestCreditsKeepQuotaExact(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const quotaBytes = 1 << 20
				cluster, random := startCatalogCluster(t, 3, seed), rand.New(rand.NewPCG(seed, 2))
				stores := []*Store{cluster.startGateway(t), cluster.startGateway(t), cluster.startGateway(t)}
				cluster.setQuota(quotaBytes)
				// These writes overlap, also with the first grant, but fit together.
				var writes sync.WaitGroup
				for index, size := range []int64{100, quotaBytes * 3 / 10, quotaBytes * 4 / 10, 100, 100, 100} {
					delay := time.Duration(random.Int64N(int64(200 * time.Millisecond)))
					writes.Go(func() {
						time.Sleep(delay)
						if _, err := cluster.writeObject(t.Context(), stores[index%len(stores)], size); err != nil {
							t.Errorf("a write of %d bytes returned %v", size, err)
						}
					})
				}
				writes.Wait()
				for range 120 {
					switch store := stores[random.IntN(len(stores))]; {
					case seed%2 == 0:
						cluster.requireExactAdmission(t, stores[0], quotaBytes/200)
					case random.IntN(20) == 0:
						cluster.setQuota(quotaBytes/2 + random.Int64N(4*quotaBytes))
					case random.IntN(20) == 0:
						time.Sleep(callTimeout)
					default:
						cluster.requireExactAdmission(t, store, 1+random.Int64N(quotaBytes>>random.IntN(16)))
					}
				}
			})
		})
	}
}

func TestCreditsEndWithTheirDirectory(t *testing.T) {
	for name, suspendQuota := range map[string]func(*wire.Directory){
		"no quota":                      func(directory *wire.Directory) { directory.BucketQuotaBytes = nil },
		"gateway of an earlier release": func(directory *wire.Directory) { directory.GatewayAddresses = []string{"earlier:1"} },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const quotaBytes = 1 << 20
				cluster := startCatalogCluster(t, 2, 1)
				store, other := cluster.startGateway(t), cluster.startGateway(t)
				cluster.setQuota(quotaBytes)
				cluster.requireExactAdmission(t, store, 1)
				cluster.editDirectory(suspendQuota)
				cluster.requireExactAdmission(t, store, 1)
				// This write counts no credits.
				name := Name{testBucket, "large"}
				shard, err := other.findShard(t.Context(), name)
				testutil.RequireNoError(t, err)
				object := &Object{FileId: make([]byte, 32), Size: quotaBytes - 2, Reference: wire.NewReference(shard.index, time.Now())}
				_, err = other.commitChange(t.Context(), shard, newPutChange(name, object, nil), commitOptions{})
				testutil.RequireNoError(t, err)
				if cluster.directory.Load().GetQuota(testBucket) == nil {
					cluster.setQuota(quotaBytes)
				}
				if _, err := cluster.writeObject(t.Context(), store, 1); !errors.Is(err, ErrQuotaExceeded) {
					t.Fatalf("a write to the full bucket returned %v; expected %v", err, ErrQuotaExceeded)
				}
			})
		})
	}
}

func TestDelayedWriteWithoutCreditRevokesLaterRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quotaBytes = 1 << 20
		cluster := startCatalogCluster(t, 2, 1)
		store, other, name := cluster.startGateway(t), cluster.startGateway(t), Name{testBucket, "large"}
		cluster.setQuota(quotaBytes)
		shard, err := other.findShard(t.Context(), name)
		testutil.RequireNoError(t, err)
		change := newPutChange(name, &Object{FileId: make([]byte, 32), Size: quotaBytes - 1, Reference: wire.NewReference(shard.index, time.Now())}, nil)
		// The large write has its reading, and waits for a disconnect while the small one begins a round.
		disconnectEnd, result := time.Now().Add(5*time.Second), make(chan error)
		go func() {
			_, err := other.commitWithinQuota(t.Context(), shard, objectWrite{change: change}, change, disconnectEnd)
			result <- err
		}()
		time.Sleep(time.Second)
		cluster.requireExactAdmission(t, store, 1)
		testutil.RequireNoError(t, <-result)
		cluster.requireExactAdmission(t, store, 1)
	})
}
