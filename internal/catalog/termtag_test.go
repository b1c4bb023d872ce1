package catalog

import (
	"fmt"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/testutil"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// Two random term IDs have the same tag with a probability of 2^-24.
func TestTermWithTagOfLostTermRepeatsNoGeneration(t *testing.T) {
	lostTermID := uint64(wire.GetVolumeTag(lostVolumeID))
	isRepeated := func(termID uint64) bool {
		lost, shard := openTestShard(t), openTestShard(t)
		defer lost.close()
		defer shard.close()
		beginTerm := func(shard *testShard, termID uint64) {
			shard.execute(&wire.HistoryCommand{TimeMs: testRestoreTime.UnixMilli(), Command: &wire.HistoryCommand_BeginTermId{BeginTermId: termID}})
		}
		for _, replica := range []*testShard{lost, shard} {
			beginTerm(replica, lostTermID)
			replica.upload(makeFileID(1), lostVolumeID, "")
		}
		lostFile := lost.upload(makeFileID(2), lostVolumeID, "")
		beginTerm(shard, termID)
		return shard.execute(&catalogpb.BeginUpload{FileId: makeFileID(3), SealedSize: 100, VolumeId: lostVolumeID}).File.Generation == lostFile.Generation
	}
	if isRepeated(lostTermID + 1) {
		t.Fatal("a term with another tag repeated a generation of the lost history")
	}
	var symptom error
	if termID := lostTermID + wire.MaxEpoch + 1; isRepeated(termID) {
		symptom = fmt.Errorf("term %x repeated a generation of the lost term %x", termID, lostTermID)
	}
	testutil.ExpectFailure(t, "Two terms with the same random tag", symptom)
}
