package names

import (
	"context"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// quotaCluster has an empty bucket with a quota of 1 TB, and ten gateways.
type quotaCluster struct{ mockCluster }

func (*quotaCluster) WaitForDirectory(context.Context) (*wire.Directory, error) {
	return &wire.Directory{Settings: &wire.Settings{ShardCount: 1}, BucketQuotaBytes: map[string]int64{testBucket: 1e12}, GatewayAddresses: make([]string, 10)}, nil
}

func TestWritesThatOtherGatewaysCannotCountAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &quotaCluster{mockCluster{shard: link.NewMux()}}
		wire.GetNames.Handle(cluster.shard, func(_ context.Context, request *wire.GetNamesRequest) (_ *wire.GetNamesResponse, err error) {
			values := make([][]byte, len(request.Keys))
			for index, key := range request.Keys {
				if wire.NameTable(key[0]) == wire.NameTable_NAME_TABLE_INDEX_STATE {
					values[index], err = proto.Marshal(&wire.NameIndexState{IsComplete: true})
				}
			}
			return &wire.GetNamesResponse{Values: values}, err
		})
		store, name := New(Config{Cluster: cluster}), Name{testBucket, "video"}
		defer store.Close()
		shard, err := store.findShard(t.Context(), name)
		testutil.RequireNoError(t, err)
		const overlapBytes = 1e9
		releases := make(chan func(), 3)
		for _, size := range []int64{overlapBytes - 1, 1, 2 * overlapBytes} {
			go func() {
				_, release, err := store.reserveQuota(t.Context(), shard, objectWrite{change: newPutChange(name, &Object{Size: size}, nil)}, false)
				if releases <- release; err != nil {
					t.Errorf("a write of %d bytes returned %v", size, err)
				}
			}()
			synctest.Wait()
		}
		for _, expectedCount := range []int{2, 1} {
			if synctest.Wait(); len(releases) != expectedCount {
				t.Fatalf("%d writes are in progress; expected %d", len(releases), expectedCount)
			}
			for range expectedCount {
				(<-releases)()
			}
		}
	})
}
