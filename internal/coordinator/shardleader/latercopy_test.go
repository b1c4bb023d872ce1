package shardleader

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestUploadReplacesGenerationThatHolderHasSuperseded(t *testing.T) {
	runSimulation(t, layout{peerCount: 6, groupCount: 3, target: 6, spare: 1}, func(s *simulation) {
		file := s.uploadFiles(1, smallFileSize)[0]
		peerID := s.listDiskCopies(file)[0]
		s.undoDelete(file, 6)
		time.Sleep(time.Second)
		later := file.generation + 1
		s.editPeers(func(peer *mockPeer) {
			s.fileEntries[generationKey{file.volumeID, later}] = &wire.FileEntry{FileId: file.id, Generation: later, SealedSize: smallFileSize}
			peer.getPack(file.volumeID).files = seqset.Of(later)
		}, peerID)
		refused, err := s.leader.Load().findRefusedGeneration(s.t.Context(), &wire.BeginUploadRequest{FileId: file.id, FailedPeerIds: []uint64{peerID}})
		if s.require(err); refused.GetGeneration() != file.generation {
			s.t.Errorf("the refused generation is %v; expected %d", refused, file.generation)
		}
	})
}
