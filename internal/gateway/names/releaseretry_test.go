package names

import (
	"bytes"
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestFailedReleaseIsRetriedBeforeNextSweep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var scanCount atomic.Int64
		mux := link.NewMux()
		wire.ScanNames.Handle(mux, func(context.Context, *wire.ScanNamesRequest) (*wire.ScanNamesResponse, error) {
			if scanCount.Add(1) == 1 {
				return nil, link.Errorf(link.CodeInvalid, "the first scan fails")
			}
			return &wire.ScanNamesResponse{}, nil
		})
		// This store has no periodic sweep, whose scans come at random times.
		store := &Store{ctx: t.Context(), config: Config{Logger: slog.New(slog.DiscardHandler)}}
		defer store.readers.Close()
		nameShard := &shard{leader: mux, released: make(chan struct{}, 1)}
		store.initializeReleases(nameShard)
		go store.releaseOnDemand(nameShard)
		syncutil.Notify(nameShard.released)
		for index, expected := range []int64{1, 2, 2} {
			if time.Sleep(releaseRetryInterval * 9 / 10); scanCount.Load() != expected {
				t.Fatalf("the shard got %d scans in %d periods; expected %d", scanCount.Load(), index+1, expected)
			}
		}
	})
}

func TestReleaseCommitsConcurrentlyAndOutlastsItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount, commitTime = 64, time.Second
		var isForgotten atomic.Bool
		mux := link.NewMux()
		wire.ScanNames.Handle(mux, func(context.Context, *wire.ScanNamesRequest) (*wire.ScanNamesResponse, error) {
			page := &wire.ScanNamesResponse{}
			for index := range 256 {
				value, _ := proto.Marshal(&wire.FileReference{FileId: bytes.Repeat([]byte{byte(index)}, 32)})
				page.Values = append(page.Values, value)
			}
			return page, nil
		})
		wire.ApplyName.Handle(mux, func(ctx context.Context, request *wire.ApplyNameRequest) (*wire.NameResult, error) {
			if !syncutil.Sleep(ctx, commitTime) {
				return nil, ctx.Err()
			}
			isForgotten.CompareAndSwap(false, len(request.Command.GetSettleReferences().Forgotten) == 256)
			return &wire.NameResult{}, nil
		})
		store := &Store{ctx: t.Context(), config: Config{Cluster: &mockCluster{}, Logger: slog.New(slog.DiscardHandler)}}
		var shards []*shard
		for range shardCount {
			shards = append(shards, &shard{leader: mux, released: make(chan struct{}, 1)})
		}
		store.shards.Store(&shards)
		defer store.readers.Close()
		store.initializeReleases(shards[0])
		go store.releaseOnDemand(shards[0])
		ctx, cancel := context.WithTimeout(t.Context(), commitTime/2)
		defer cancel()
		err := store.serveRelease(ctx, shards[0])
		if time.Sleep(3 * commitTime); err == nil || !isForgotten.Load() {
			t.Fatalf("the request returned %v, and isForgotten is %t; expected a timeout, and the release after it", err, isForgotten.Load())
		}
	})
}

func TestRequestsOfManyGatewaysShareOneRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &mockCluster{shard: newBucketShard(), responseDelay: time.Millisecond}
		store := startStore(t, cluster)
		shards, err := store.listShards(t.Context())
		testutil.RequireNoError(t, err)
		var requests errgroup.Group
		for range 100 {
			requests.Go(func() error { return store.serveRelease(t.Context(), shards[0]) })
			time.Sleep(releaseInterval / 100)
		}
		if err := requests.Wait(); err != nil || cluster.callCount.Load() != 2 {
			t.Fatalf("the requests returned %v after %d scans; expected one for the first, and one for the others", err, cluster.callCount.Load())
		}
	})
}
