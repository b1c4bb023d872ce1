package names

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestFenceIsReadDuringTheWaitForADisconnect(t *testing.T) {
	const readTime, waitTime = 30 * time.Millisecond, 80 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		cluster := &mockCluster{shard: link.NewMux()}
		wire.GetNames.Handle(cluster.shard, func(_ context.Context, request *wire.GetNamesRequest) (*wire.GetNamesResponse, error) {
			time.Sleep(readTime)
			return &wire.GetNamesResponse{Values: make([][]byte, len(request.Keys))}, nil
		})
		store := New(Config{Cluster: cluster})
		defer store.Close()
		shard, err := store.findShard(t.Context(), Name{testBucket, "photo"})
		testutil.RequireNoError(t, err)
		for _, disconnectDelay := range []time.Duration{waitTime - 1, waitTime + 1} {
			ctx, cancel := context.WithTimeout(t.Context(), disconnectDelay)
			start := time.Now()
			_, err := store.prepareAttempt(ctx, shard, changeGuard{disconnectEnd: start.Add(waitTime)})
			if cancel(); (err != nil) != (disconnectDelay < waitTime) || time.Since(start) > waitTime {
				t.Errorf("with a disconnect after %v, the fence took %v and returned %v; expected a wait of %v", disconnectDelay, time.Since(start), err, waitTime)
			}
		}
	})
}

func TestChangesOfOtherKeysShareARecentFence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, fenceCount, overtakenKey := &mockCluster{shard: link.NewMux()}, uint64(0), "overtaken"
		wire.GetNames.Handle(cluster.shard, func(context.Context, *wire.GetNamesRequest) (*wire.GetNamesResponse, error) {
			fenceCount++
			value, err := proto.Marshal(&wire.ChangeLog{Sequence: fenceCount})
			return &wire.GetNamesResponse{Values: [][]byte{value}}, err
		})
		var sequences []uint64
		wire.ApplyName.Handle(cluster.shard, func(_ context.Context, request *wire.ApplyNameRequest) (*wire.NameResult, error) {
			change := request.Command.GetChangeName()
			if sequences = append(sequences, change.GetFenceSequence()); change.Key == overtakenKey && change.Attempt == 0 {
				return &wire.NameResult{Status: wire.NameResult_STATUS_OVERTAKEN}, nil
			}
			return &wire.NameResult{}, nil
		})
		store := New(Config{Cluster: cluster})
		defer store.Close()
		for _, key := range []string{"first", "second", "first", overtakenKey, "late"} {
			if key == "late" {
				time.Sleep(maxSharedFenceAge + 1)
			}
			testutil.RequireNoError(t, store.Delete(t.Context(), Name{testBucket, key}, nil))
		}
		if expected := []uint64{1, 1, 2, 2, 3, 4}; !slices.Equal(sequences, expected) {
			t.Errorf("the attempts have the fences %v; expected %v", sequences, expected)
		}
	})
}
