package names

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// removeBesideLostName removes a reference of a file in shard 0, which lacks that of a name in shard 1. Only recoveringShard has
// accepted a loss. nameShardErr is the result of the name's lookup.
func removeBesideLostName(t *testing.T, recoveringShard uint32, nameShardErr error) (isAdded, isRemoved bool) {
	lossTime, cluster := time.Now(), &catalogCluster{}
	cluster.directory.Store(&wire.Directory{CatalogVersion: wire.CatalogVersion5})
	lost := &wire.FileReference{FileId: []byte("file"), Reference: wire.NewReference(1, lossTime.Add(-time.Minute))}
	var added, removed atomic.Bool
	mux := link.NewMux()
	wire.GetRecoveryStatus.Handle(mux, func(_ context.Context, request *wire.ShardRequest) (*wire.RecoveryStatus, error) {
		if request.Shard != recoveringShard {
			return &wire.RecoveryStatus{}, nil
		}
		return &wire.RecoveryStatus{History: &wire.ShardHistory{RollbackTimeMs: lossTime.UnixMilli(), MayLackFiles: true}}, nil
	})
	wire.FindNames.Handle(mux, func(_ context.Context, request *wire.FindNamesRequest) (*wire.FindNamesResponse, error) {
		if request.Shard == 0 {
			return &wire.FindNamesResponse{}, nil
		}
		return &wire.FindNamesResponse{References: []*wire.FileReference{lost}}, nameShardErr
	})
	handleConstantly(mux, wire.CheckReferences, &wire.CheckReferencesResponse{Missing: []*wire.MissingReference{{HasFile: true}}})
	wire.ApplyName.Handle(mux, func(_ context.Context, request *wire.ApplyNameRequest) (*wire.NameResult, error) {
		if request.Command.GetAddReference() == nil {
			removed.Store(true)
		} else if !removed.Load() {
			added.Store(true)
		}
		return &wire.NameResult{}, nil
	})
	store, shards := &Store{config: Config{Cluster: cluster}}, []*shard{{leader: mux}, {index: 1, leader: mux}}
	store.shards.Store(&shards)
	command := &wire.SettleReferences{Removed: []*wire.FileReference{{FileId: lost.FileId, Reference: wire.NewReference(0, lossTime)}}}
	if _, err := store.settleReferences(t.Context(), shards[0], command); (err == nil) != removed.Load() {
		t.Fatalf("settleReferences returned %v, but its removal was sent: %t", err, removed.Load())
	}
	return added.Load(), removed.Load()
}

func TestRemovalDuringRecoveryFollowsLookupOfNames(t *testing.T) {
	if isAdded, isRemoved := removeBesideLostName(t, 0, nil); !isAdded || !isRemoved {
		t.Errorf("isAdded is %t, and isRemoved is %t; expected both", isAdded, isRemoved)
	}
	if _, isRemoved := removeBesideLostName(t, 0, link.Errorf(link.CodeUnavailable, "the shard has no leader")); isRemoved {
		t.Error("the reference was removed although a shard's names were not read")
	}
}

func TestRemovalFindsLostNameOfShardThatAloneHadLoss(t *testing.T) {
	var symptom error
	if isAdded, isRemoved := removeBesideLostName(t, 1, nil); isRemoved && !isAdded {
		symptom = errors.New("the file's last reference was removed although a name refers to it")
	}
	testutil.ExpectFailure(t, "a purge takes the content of a restored name if only that name's shard had a loss", symptom)
}
