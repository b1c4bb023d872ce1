package names

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// lossyCluster takes every file for stored. While isLossy is set, it fails some commands, and delivers those at once, late or never.
type lossyCluster struct {
	*catalogCluster
	isLossy      atomic.Bool
	lateCommands sync.WaitGroup
}

func startLossyCluster(t *testing.T, seed uint64) *lossyCluster {
	c := &lossyCluster{catalogCluster: startCatalogCluster(t, 3, seed)}
	for _, mux := range c.shards {
		handleConstantly(mux, wire.InspectDelete, &wire.InspectDeleteResponse{Generation: 1})
		handleConstantly(mux, wire.DeleteFile, nil)
		handleConstantly(mux, wire.GetRecoveryStatus, nil)
	}
	return c
}

// handleConstantly takes nil for an empty response.
func handleConstantly[Request, Response any](mux *link.Mux, method link.Method[Request, Response], response *Response) {
	if response == nil {
		response = new(Response)
	}
	method.Handle(mux, func(context.Context, *Request) (*Response, error) { return response, nil })
}

func (c *lossyCluster) drawNumber(limit int) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.random.IntN(limit)
}

func (c *lossyCluster) GetLeader(groupID uint32) link.Caller {
	leader := c.catalogCluster.GetLeader(groupID)
	return link.CallerFunc(func(ctx context.Context, request link.Request) (_ link.Response, err error) {
		decoded := &wire.ApplyNameRequest{}
		if request.Method != wire.ApplyName.ID || proto.Unmarshal(request.Header, decoded) != nil {
			return leader.Call(ctx, request)
		}
		if decoded.Command.GetAddReference() != nil {
			return link.Response{}, nil
		}
		if change := decoded.Command.GetChangeName(); change != nil {
			change.ProposedMs = time.Now().UnixMilli()
		}
		if request.Header, err = proto.Marshal(decoded); err != nil {
			return link.Response{}, err
		}
		if !c.isLossy.Load() || c.drawNumber(8) > 0 {
			return leader.Call(ctx, request)
		}
		if delays := []time.Duration{0, time.Second, time.Minute}; c.drawNumber(4) > 0 {
			c.lateCommands.Go(func() {
				time.Sleep(delays[c.drawNumber(len(delays))])
				_, _ = leader.Call(ctx, request)
			})
		}
		return link.Response{}, errors.New("the connection was lost")
	})
}

func readShardBytes(t *testing.T, store *Store) (byteCounts []int64) {
	usages, err := store.readShardUsages(t.Context(), testBucket)
	testutil.RequireNoError(t, err)
	for _, usage := range usages {
		byteCounts = append(byteCounts, usage.SumBytes())
	}
	return byteCounts
}

// sumDistinctSizes adds up the distinct sizes of the objects and retained versions of names. Each size is a power of two.
func sumDistinctSizes(t *testing.T, store *Store, names []Name) (byteCount int64) {
	for _, name := range names {
		shard, err := store.findShard(t.Context(), name)
		testutil.RequireNoError(t, err)
		_, err = shard.findRecord(t.Context(), shard.newVersionScan(name, MaxListEntries), func(version *Object) bool {
			byteCount |= version.Size
			return false
		})
		testutil.RequireNoError(t, err)
	}
	return byteCount
}

func TestRandomMovesAndUndeletesKeepUsageOfEveryShard(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { synctest.Test(t, func(t *testing.T) { checkRandomMoves(t, seed) }) })
	}
}

func checkRandomMoves(t *testing.T, seed uint64) {
	const objectCount, keyCount, roundCount, writerCount = 3, 6, 25, 3
	cluster, random, ctx := startLossyCluster(t, seed), rand.New(rand.NewPCG(seed, 3)), t.Context()
	store, writer := cluster.startGateway(t), New(Config{Cluster: cluster})
	t.Cleanup(writer.Close)
	var names []Name
	for index := range keyCount {
		if names = append(names, Name{testBucket, fmt.Sprint(index)}); index < objectCount {
			id := bytes.Repeat([]byte{byte(index)}, 32)
			_, _, err := writer.writeObject(ctx, objectWrite{change: newPutChange(names[index], &Object{FileId: id, Sha256: id, Size: 1 << index}, nil)})
			testutil.RequireNoError(t, err)
		}
	}
	cluster.setQuota(1<<objectCount - 1)
	_, err := store.listShards(ctx)
	testutil.RequireNoError(t, err)
	expectedBytes, times := readShardBytes(t, store), []time.Time{}
	var successCount atomic.Int64
	cluster.isLossy.Store(true)
	for range roundCount {
		var changes sync.WaitGroup
		times = append(times, time.Now())
		for range writerCount {
			name, source, asOf := names[random.IntN(keyCount)], names[random.IntN(keyCount)], times[random.IntN(len(times))]
			kind, mayOverwrite := random.IntN(6), random.IntN(3) > 0
			changes.Go(func() {
				var err error
				switch kind {
				case 0:
					err = writer.Delete(ctx, name, nil)
				case 1:
					_, _, err = writer.Undelete(ctx, name, UndeleteOptions{MayOverwrite: mayOverwrite})
				case 2:
					_, _, err = writer.Undelete(ctx, name, UndeleteOptions{AsOf: &asOf, MayOverwrite: true})
				default:
					_, err = writer.Transfer(ctx, source, name, TransferOptions{IsMove: true, MayOverwrite: mayOverwrite, CheckSource: func(*Object) error { return nil }})
				}
				if err == nil && kind > 0 {
					successCount.Add(1)
				} else if errors.Is(err, ErrQuotaExceeded) {
					t.Errorf("a change of kind %d of %v returned %v", kind, name, err)
				}
			})
		}
		for range 4 {
			if actual := readShardBytes(t, store); !slices.Equal(actual, expectedBytes) {
				t.Errorf("the shards count %v bytes; expected %v", actual, expectedBytes)
			}
		}
		changes.Wait()
	}
	if cluster.isLossy.Store(false); successCount.Load() == 0 {
		t.Error("no move or undelete has succeeded")
	}
	cluster.lateCommands.Wait()
	time.Sleep(time.Minute)
	testutil.RequireNoError(t, writer.Sweep(ctx, time.Now(), time.Time{}))
	for _, name := range names {
		testutil.RequireNoError(t, writer.Purge(ctx, name))
		usage, err := store.GetUsage(ctx, testBucket)
		if expected := sumDistinctSizes(t, store, names); err != nil || usage.SumBytes() != expected {
			t.Fatalf("after the purge of %v, the usage is {%v}, with the error %v; expected %d bytes", name, usage.BucketUsage, err, expected)
		}
	}
}
