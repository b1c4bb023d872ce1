package names

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestTakedownFindsUploadsWithOneCallPerPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount, uploadCount, contentBytes = 2, 60, 6
		cluster := startCatalogCluster(t, shardCount, 1)
		store := cluster.startGateway(t)
		var expectedIDs, actualIDs []string
		for index := range uploadCount {
			name, partCount, partBytes := Name{testBucket, fmt.Sprint(index)}, index%4, int64(1+index%6)
			uploadID, err := store.CreateUpload(t.Context(), name, &Upload{})
			testutil.RequireNoError(t, err)
			shard, err := store.findShard(t.Context(), name)
			testutil.RequireNoError(t, err)
			for partIndex := range partCount {
				_, err := store.commitChange(t.Context(), shard, &wire.ChangeName{
					Kind: wire.ChangeName_KIND_PUT_PART, Bucket: name.Bucket, Key: name.Key, UploadId: uploadID, PartNumber: uint32(1 + partIndex),
					Object: &Object{FileId: make([]byte, 32), Size: partBytes, Reference: wire.NewReference(shard.index, time.Now())},
				}, commitOptions{})
				testutil.RequireNoError(t, err)
			}
			if partCount > 1 && int64(partCount)*partBytes == contentBytes {
				expectedIDs = append(expectedIDs, uploadID)
			}
		}
		run, startCount := &takedownRun{store: store, shards: *store.shards.Load()}, cluster.callCount.Load()
		candidates, err := run.listCandidateUploads(t.Context(), contentBytes)
		testutil.RequireNoError(t, err)
		for _, candidate := range candidates {
			actualIDs = append(actualIDs, candidate.abort.UploadId)
		}
		slices.Sort(actualIDs)
		slices.Sort(expectedIDs)
		if len(expectedIDs) == 0 || !slices.Equal(actualIDs, expectedIDs) {
			t.Errorf("the candidates are %v; expected %v", actualIDs, expectedIDs)
		}
		if callCount := cluster.callCount.Load() - startCount; callCount > 2*shardCount {
			t.Errorf("the search among %d uploads made %d calls; expected at most %d", uploadCount, callCount, 2*shardCount)
		}
	})
}
