package catalog

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestDeleteOfHigherGenerationKeepsUploadAfterClockCorrection(t *testing.T) {
	lost, restored := openHistoryShard(t), openHistoryShard(t)
	defer lost.close()
	defer restored.close()
	reissueFile := func(s *historyShard, clockError time.Duration) *catalogpb.FileRecord {
		volumeID := s.uploadTo(1, 0).VolumeId
		s.now = s.now.Add(clockError)
		s.beginTerm()
		requireSuccess(t, s.execute(&catalogpb.RemoveReference{FileId: makeFileID(1)}).Err)
		file := s.execute(&catalogpb.BeginUpload{FileId: makeFileID(1), SealedSize: 100, VolumeId: volumeID}).File
		requireSuccess(t, acknowledgementPaths["upload"](s, file).Err)
		return file
	}
	deleted := reissueFile(lost, time.Hour)
	requireSuccess(t, lost.execute(&catalogpb.RemoveReference{FileId: makeFileID(1)}).Err)
	order, err := ReadManifestEntry(lost.db, deleted.VolumeId, deleted.Generation)
	requireSuccess(t, err)

	if uploaded := reissueFile(restored, 0); uploaded.VolumeId != deleted.VolumeId || uploaded.Generation >= deleted.Generation {
		t.Fatalf("the upload is %v; expected a lower generation in the volume of %v", uploaded, deleted)
	}
	restored.detectRollbackFromPeers()
	requireSuccess(t, restored.execute(&wire.RecoverVolumeRequest{
		VolumeId: deleted.VolumeId, RemovedFiles: []*wire.FileEntry{order},
		Marks: map[uint64]*wire.MarkSummary{order.Generation: {Acknowledged: order.Acknowledgement, Deleted: order.Acknowledgement}},
	}).Err)
	if !restored.isCommitted(1) {
		t.Fatalf("the delete of generation %d removed a later upload", order.Generation)
	}
}
