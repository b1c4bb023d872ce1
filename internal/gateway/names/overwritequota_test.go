package names

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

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

// interceptedCluster calls beforeCommit before it sends a wire.ApplyName.
type interceptedCluster struct {
	*lossyCluster
	beforeCommit func(*wire.NameCommand)
}

func (c *interceptedCluster) GetLeader(groupID uint32) link.Caller {
	return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		if decoded := (&wire.ApplyNameRequest{}); request.Method == wire.ApplyName.ID && proto.Unmarshal(request.Header, decoded) == nil {
			c.beforeCommit(decoded.Command)
		}
		return c.lossyCluster.GetLeader(groupID).Call(ctx, request)
	})
}

func TestOverwriteFitsAfterConcurrentDeleteOfItsKey(t *testing.T) {
	var symptom error
	synctest.Test(t, func(t *testing.T) {
		name := Name{testBucket, "key"}
		cluster, store, _ := startFullBucket(t, name)
		var deletion sync.Once
		writer := New(Config{Cluster: &interceptedCluster{cluster, func(command *wire.NameCommand) {
			if command.GetChangeName() != nil {
				deletion.Do(func() { testutil.RequireNoError(t, store.Delete(t.Context(), name, nil)) })
			}
		}}})
		t.Cleanup(writer.Close)
		if _, symptom = putContent(t.Context(), writer, name, 2, fullBucketBytes); !errors.Is(symptom, ErrQuotaExceeded) {
			testutil.RequireNoError(t, symptom)
		}
		// The bucket has room for the write.
		_, err := putContent(t.Context(), writer, name, 2, fullBucketBytes)
		testutil.RequireNoError(t, err)
	})
	testutil.ExpectFailure(t, "an overwrite that fits is refused if its key's object shrinks or ends after the usage is read", symptom)
}
