package names

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const fullBucketBytes = 1000

func putContent(ctx context.Context, store *Store, name Name, contentID byte, size int64) (*Object, error) {
	id := bytes.Repeat([]byte{contentID}, 32)
	object, _, err := store.writeObject(ctx, objectWrite{change: newPutChange(name, &Object{FileId: id, Sha256: id, Size: size}, nil)})
	return object, err
}

// startFullBucket stores one object that fills the quota of a bucket without retention.
func startFullBucket(t *testing.T, name Name) (*lossyCluster, *Store, *Object) {
	cluster := startLossyCluster(t, 0)
	cluster.editDirectory(func(directory *wire.Directory) { directory.BucketRetentionMs = map[string]int64{testBucket: 0} })
	cluster.setQuota(fullBucketBytes)
	store := New(Config{Cluster: cluster})
	t.Cleanup(store.Close)
	object, err := putContent(t.Context(), store, name, 1, fullBucketBytes)
	testutil.RequireNoError(t, err)
	return cluster, store, object
}

func TestOverwriteIsRefusedOnlyForSharesInUse(t *testing.T) {
	for _, test := range []struct {
		hasSecondName                 bool
		size                          int64
		overwriteError, lateMoveError error
	}{
		{false, fullBucketBytes, nil, errObjectChanged},
		{false, fullBucketBytes + 1, ErrQuotaExceeded, nil},
		{true, fullBucketBytes, ErrQuotaExceeded, nil},
	} {
		t.Run(fmt.Sprint(test.hasSecondName, test.size), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, source := t.Context(), Name{testBucket, "source"}
				_, store, object := startFullBucket(t, source)
				// Each move stops after its share is added.
				var moves []objectWrite
				for index := range 3 {
					destination := Name{testBucket, fmt.Sprint(index)}
					share, err := (&transfer{Store: store, source: source, destination: destination}).addMovedShare(ctx, object)
					testutil.RequireNoError(t, err)
					moves = append(moves, objectWrite{change: newCopyChange(destination, object, nil)})
					moves[index].change.Share = share
				}
				if test.hasSecondName {
					_, _, err := store.writeObject(ctx, moves[2])
					testutil.RequireNoError(t, err)
				}
				if _, err := putContent(ctx, store, source, 2, test.size); !errors.Is(err, test.overwriteError) {
					t.Fatalf("the overwrite returned %v; expected %v", err, test.overwriteError)
				}
				// Whether a refused overwrite aborts a move depends on the order of the shares.
				if _, _, err := store.writeObject(ctx, moves[0]); !test.hasSecondName && !errors.Is(err, test.lateMoveError) {
					t.Errorf("the late copy of a move returned %v; expected %v", err, test.lateMoveError)
				}
				if usage, err := store.GetUsage(ctx, testBucket); err != nil || usage.SumBytes() != fullBucketBytes {
					t.Errorf("the usage is %v, with the error %v; expected %d bytes", usage, err, fullBucketBytes)
				}
			})
		})
	}
}

// interceptedCluster calls beforeCall before each call to a leader.
type interceptedCluster struct {
	*lossyCluster
	beforeCall func(link.Request)
}

func (c *interceptedCluster) GetLeader(groupID uint32) link.Caller {
	return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		c.beforeCall(request)
		return c.lossyCluster.GetLeader(groupID).Call(ctx, request)
	})
}

// overwriteBeside overwrites the only object of a full bucket, and runs change before the overwrite's call with callIndex. It reports
// whether the overwrite had such a call. With isMoved, the object's charge is in another shard.
func overwriteBeside(t *testing.T, callIndex int64, isMoved bool, change func(*Store, Name) error) (hasChanged bool) {
	synctest.Test(t, func(t *testing.T) {
		ctx, name := t.Context(), Name{testBucket, "key"}
		cluster, store, _ := startFullBucket(t, name)
		if isMoved {
			name = moveToOtherShard(t, store, name)
		}
		var callCount atomic.Int64
		writer := New(Config{Cluster: &interceptedCluster{cluster, func(link.Request) {
			if callCount.Add(1) != callIndex+1 {
				return
			}
			if err := change(store, name); err != nil {
				t.Errorf("the change before call %d returned %v", callIndex, err)
			}
		}}})
		t.Cleanup(writer.Close)
		err := writer.CheckQuota(ctx, name, "", 0, fullBucketBytes)
		if err == nil {
			_, err = putContent(ctx, writer, name, 2, fullBucketBytes)
		}
		if hasChanged = callCount.Load() > callIndex; err != nil {
			t.Errorf("with the change before call %d, the overwrite returned %v; expected success", callIndex, err)
		}
	})
	return hasChanged
}

func moveToOtherShard(t *testing.T, store *Store, source Name) Name {
	sourceShard, err := store.findShard(t.Context(), source)
	for index := 0; ; index++ {
		testutil.RequireNoError(t, err)
		destination := Name{testBucket, fmt.Sprint(index)}
		if shard, _ := store.findShard(t.Context(), destination); shard != sourceShard {
			_, err = store.Transfer(t.Context(), source, destination, TransferOptions{IsMove: true, CheckSource: func(*Object) error { return nil }})
			testutil.RequireNoError(t, err)
			return destination
		}
	}
}

func TestOverwriteFitsAfterConcurrentDeleteOfItsKey(t *testing.T) {
	for description, change := range map[string]func(*Store, Name) error{
		"delete": func(store *Store, name Name) error { return store.Delete(store.ctx, name, nil) },
		// Its gateway stops after the commit, and so removes no share.
		"interrupted delete": func(store *Store, name Name) error {
			shard, err := store.findShard(store.ctx, name)
			if change := newDeleteChange(name, nil); err == nil {
				change.OperationId = wire.NewReference(shard.index, time.Now())
				_, err = store.sendUntilFinal(store.ctx, shard, change, commitOptions{})
			}
			return err
		},
		"smaller overwrite": func(store *Store, name Name) error {
			_, err := putContent(store.ctx, store, name, 3, fullBucketBytes/2)
			return err
		},
	} {
		for _, isMoved := range []bool{false, true} {
			t.Run(fmt.Sprint(description, ", moved: ", isMoved), func(t *testing.T) {
				for callIndex := int64(0); overwriteBeside(t, callIndex, isMoved, change); callIndex++ {
				}
			})
		}
	}
}

func TestWriteFitsBesideOverwriteOfOtherMovedObject(t *testing.T) {
	var symptom error
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		cluster, store, _ := startFullBucket(t, Name{testBucket, "source"})
		moved := moveToOtherShard(t, store, Name{testBucket, "source"})
		movedShard, err := store.findShard(ctx, moved)
		testutil.RequireNoError(t, err)
		cluster.setQuota(2 * fullBucketBytes)
		time.Sleep(time.Minute) // The move's background work ends.
		// The overwrite has committed its name, and has yet to end the charge of the object that it replaced.
		id := bytes.Repeat([]byte{2}, 32)
		overwrite := newPutChange(moved, &Object{FileId: id, Sha256: id, Size: fullBucketBytes, Reference: wire.NewReference(movedShard.index, time.Now())}, nil)
		overwrite.OperationId = overwrite.Object.Reference
		_, err = store.sendUntilFinal(ctx, movedShard, overwrite, commitOptions{})
		testutil.RequireNoError(t, err)
		// The source's key is in another shard than the overwrite.
		if _, symptom = putContent(ctx, store, Name{testBucket, "source"}, 3, fullBucketBytes); !errors.Is(symptom, ErrQuotaExceeded) {
			testutil.RequireNoError(t, symptom)
		}
		testutil.RequireNoError(t, movedShard.joinRelease(ctx))
		_, err = putContent(ctx, store, Name{testBucket, "source"}, 3, fullBucketBytes)
		testutil.RequireNoError(t, err)
	})
	testutil.ExpectFailure(t, "a write that fits is refused while the overwrite of another moved object counts twice", symptom)
}
