package shardleader

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

func TestUploadOfFileDeletedByRecoveryWaitsUntilHolderExpires(t *testing.T) {
	runSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		s.setOnline(false, s.listDiskCopies(file)[0])
		position := s.restartUnconfirmed("gateway")
		position.ChangeCount++
		s.reportPosition("gateway", position)
		tombstones := []*wire.FileEntry{{FileId: file.id, Generation: file.generation}}
		_, err := s.leader.Load().RecoverVolume(s.t.Context(), &wire.RecoverVolumeRequest{VolumeId: file.volumeID, RemovedFiles: tombstones})
		s.require(err)
		time.Sleep(time.Minute)
		if _, err := s.storeFile(file.id, volumeFileSize, 3); link.GetCode(err) != link.CodeUnavailable {
			s.t.Fatalf("while a holder is offline, the upload returned %v; expected %v", err, link.CodeUnavailable)
		}
		time.Sleep(departureTimeout)
		uploaded, err := s.storeFile(file.id, volumeFileSize, 3)
		if s.require(err); uploaded.volumeID == file.volumeID {
			s.t.Errorf("the upload returned to volume %016x", file.volumeID)
		}
	})
}
