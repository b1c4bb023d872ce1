package shardleader

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// undoDelete gives tombstones of a file to all but copyCount of its holders, and records a rollback.
func (s *simulation) undoDelete(file *simulatedFile, copyCount int) (tombstonePeerIDs []uint64) {
	tombstonePeerIDs = s.listDiskCopies(file)[copyCount:]
	s.editPeers(func(peer *mockPeer) { peer.getPack(file.volumeID).removeFile(0, file.generation, "") }, tombstonePeerIDs...)
	position := s.restartUnconfirmed("gateway")
	position.ChangeCount++
	s.reportPosition("gateway", position)
	return tombstonePeerIDs
}

func TestRepairPassesOverHoldersWithTombstones(t *testing.T) {
	runSimulation(t, layout{peerCount: 18, groupCount: 3, target: 8, spare: 1}, func(s *simulation) {
		// The second file keeps the holders from being dropped as empty.
		file := s.uploadFiles(2, smallFileSize)[0]
		s.undoDelete(file, 1)
		time.Sleep(5 * time.Minute)
		s.requireReadable(3, file)
	})
}

func TestUploadReplacesGenerationThatHoldersRefuse(t *testing.T) {
	for name, copyCount := range map[string]int{"no copy": 0, "one copy": 1} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{peerCount: 6, groupCount: 3, target: 6, spare: 1}, func(s *simulation) {
				file := s.uploadFiles(1, smallFileSize)[0]
				failedPeerIDs := s.undoDelete(file, copyCount)[:1]
				time.Sleep(time.Minute)
				_, err := s.leader.Load().BeginUpload(s.t.Context(), &wire.BeginUploadRequest{FileId: file.id, SealedSize: smallFileSize, FailedPeerIds: failedPeerIDs})
				s.require(err)
				replacement, err := s.storeFile(file.id, smallFileSize, 6)
				s.require(err)
				s.require(s.commitFile(replacement))
				time.Sleep(time.Minute)
				if s.requireReadable(6, replacement); len(s.listDiskCopies(file)) > 0 {
					s.t.Errorf("peers %v still have the replaced generation", s.listDiskCopies(file))
				}
			})
		})
	}
}
