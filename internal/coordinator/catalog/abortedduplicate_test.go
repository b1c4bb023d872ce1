package catalog

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
)

func TestForgottenFileOutlivesAbortedUploadOfItsContent(t *testing.T) {
	shard := openVersion3Shard(t)
	defer shard.close()
	shard.restore(testRestoreTime)
	pending := shard.execute(&catalogpb.BeginUpload{FileId: makeFileID(1), SealedSize: 100, VolumeId: otherVolumeID, PeerIds: []uint64{4, 5, 6}}).File
	if outcome := shard.recoverFile(lostVolumeID, 1, 1, 1, 2, 3); outcome.DuplicateCount != 1 {
		t.Fatalf("the outcome is {%v}; expected a duplicate", outcome)
	}
	shard.execute(&catalogpb.AbortUpload{VolumeId: pending.VolumeId, Generation: pending.Generation})
	if volume := shard.GetVolume(lostVolumeID); !shard.isCommitted(1) || !volume.Live.Contains(1) || len(volume.Holders) != 3 {
		t.Errorf("the forgotten file's volume is %+v; expected the file to be live on 3 holders", volume)
	}
}
