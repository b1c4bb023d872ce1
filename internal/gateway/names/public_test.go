package names

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const testBucket = "gallery"

// newBucketShard returns a shard whose only record is that of testBucket.
func newBucketShard() *link.Mux {
	mux, key := link.NewMux(), wire.MakeNameKey(wire.NameTable_NAME_TABLE_BUCKETS, testBucket)
	var record atomic.Pointer[wire.BucketRecord]
	record.Store(&wire.BucketRecord{State: wire.BucketRecord_STATE_ACTIVE, Version: 1})
	wire.GetNames.Handle(mux, func(context.Context, *wire.GetNamesRequest) (*wire.GetNamesResponse, error) {
		value, err := proto.Marshal(record.Load())
		return &wire.GetNamesResponse{Values: [][]byte{value}}, err
	})
	wire.ScanNames.Handle(mux, func(_ context.Context, request *wire.ScanNamesRequest) (*wire.ScanNamesResponse, error) {
		if request.Prefix[0] != key[0] {
			return &wire.ScanNamesResponse{}, nil
		}
		value, err := proto.Marshal(record.Load())
		return &wire.ScanNamesResponse{Keys: [][]byte{key}, Values: [][]byte{value}}, err
	})
	wire.ApplyName.Handle(mux, func(_ context.Context, request *wire.ApplyNameRequest) (*wire.NameResult, error) {
		if command := request.Command.GetSetBucket(); command != nil {
			record.Store(command.Record)
		}
		return &wire.NameResult{Bucket: record.Load()}, nil
	})
	return mux
}

// mockCluster is one gateway's connection to a shard.
type mockCluster struct {
	gateway.Cluster
	shard         *link.Mux
	responseDelay time.Duration
	isPartitioned atomic.Bool
	callCount     atomic.Int64
}

func (c *mockCluster) WaitForDirectory(context.Context) (*wire.Directory, error) {
	return &wire.Directory{Settings: &wire.Settings{ShardCount: 1}}, nil
}

func (c *mockCluster) GetLeader(uint32) link.Caller {
	return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		if c.callCount.Add(1); c.isPartitioned.Load() {
			return link.Response{}, errors.New("the gateway is partitioned")
		}
		defer syncutil.Sleep(ctx, c.responseDelay)
		return c.shard.Call(ctx, request)
	})
}

func startStore(t *testing.T, cluster *mockCluster) *Store {
	store := New(Config{Cluster: cluster})
	t.Cleanup(store.Close)
	return store
}

func startPublisher(t *testing.T, shard *link.Mux) *Store {
	store := startStore(t, &mockCluster{shard: shard})
	testutil.RequireNoError(t, store.SetPublicRead(t.Context(), testBucket, PublicSettings{PublicRead: true}))
	return store
}

func TestNoGatewayTakesClosedOrRecreatedBucketForPublic(t *testing.T) {
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			random, shard := rand.New(rand.NewPCG(seed, 0)), newBucketShard()
			cluster := &mockCluster{shard: shard, responseDelay: time.Duration(random.Int64N(int64(2 * snapshotLifetime)))}
			publisher, reader := startPublisher(t, shard), startStore(t, cluster)
			if bucket, err := reader.FindPublicBucket(t.Context(), Name{Bucket: testBucket}); bucket == nil {
				t.Fatalf("seed %d: the opened bucket is not public; error: %v", seed, err)
			}
			var isClosed atomic.Bool
			var requests sync.WaitGroup
			for range 50 {
				startDelay := time.Duration(random.Int64N(int64(3 * snapshotLifetime)))
				requests.Go(func() {
					time.Sleep(startDelay)
					wasClosed := isClosed.Load()
					if bucket, _ := reader.FindPublicBucket(t.Context(), Name{Bucket: testBucket}); bucket != nil && wasClosed {
						t.Errorf("seed %d: a request after the change found the bucket public", seed)
					}
				})
			}
			time.Sleep(time.Duration(random.Int64N(int64(snapshotLifetime))))
			cluster.isPartitioned.Store(random.IntN(2) == 0)
			if random.IntN(2) == 0 {
				testutil.RequireNoError(t, publisher.SetPublicRead(t.Context(), testBucket, PublicSettings{}))
			} else {
				testutil.RequireNoError(t, errors.Join(publisher.DeleteBucket(t.Context(), testBucket), publisher.CreateBucket(t.Context(), testBucket)))
			}
			isClosed.Store(true)
			requests.Wait()
		})
	}
}

func TestSteadyPublicReadsDoNotWaitForCoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &mockCluster{shard: newBucketShard(), responseDelay: 100 * time.Millisecond}
		startPublisher(t, cluster.shard)
		reader := startStore(t, cluster)
		const duration, interval = 3 * snapshotLifetime, 10 * time.Millisecond
		for index := range int(duration / interval) {
			startTime := time.Now()
			if bucket, err := reader.FindPublicBucket(t.Context(), Name{Bucket: testBucket}); bucket == nil || (index > 0 && time.Since(startTime) > 0) {
				t.Fatalf("request %d returned %v, %v after %v; expected the bucket at once", index, bucket, err, time.Since(startTime))
			}
			time.Sleep(interval)
		}
		if count, limit := cluster.callCount.Load(), int64(duration/snapshotRefreshAge)+2; count > limit {
			t.Errorf("the shard got %d calls; expected at most %d", count, limit)
		}
	})
}

func TestUnchangedBucketsAreNotScannedAgainAndFailedRefreshIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		buckets, cluster := newBucketShard(), &mockCluster{shard: link.NewMux()}
		startPublisher(t, buckets)
		var scanCount atomic.Int64
		wire.ScanNames.Handle(cluster.shard, func(ctx context.Context, request *wire.ScanNamesRequest) (page *wire.ScanNamesResponse, err error) {
			if page = (&wire.ScanNamesResponse{}); request.KnownTableVersion != 7 {
				scanCount.Add(1)
				page, err = wire.ScanNames.Call(ctx, buckets, request)
			}
			page.TableVersion = 7
			return page, err
		})
		reader := startStore(t, cluster)
		for index := range 100 {
			// The first three refreshes of each snapshot fail.
			cluster.isPartitioned.Store(index%4 != 0)
			if bucket, err := reader.FindPublicBucket(t.Context(), Name{Bucket: testBucket}); bucket == nil {
				t.Fatalf("request %d returned %v; expected the bucket", index, err)
			}
			synctest.Wait()
			time.Sleep(snapshotRefreshAge + 50*time.Millisecond)
		}
		if scanCount.Load() != 1 {
			t.Errorf("the buckets were scanned %d times; expected once", scanCount.Load())
		}
	})
}
