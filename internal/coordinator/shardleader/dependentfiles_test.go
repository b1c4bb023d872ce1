package shardleader

import (
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestUnconfirmedFileDependsOnHolderThatLeaderHasNotSeen(t *testing.T) {
	runSimulation(t, layout{6, 6, 3, 1}, func(s *simulation) {
		s.uploadFiles(1, volumeFileSize)
		s.stopLeader()
		backup := slices.Clone(s.group.batch.Repr())
		s.startLeader()
		file := s.uploadFiles(1, volumeFileSize)[0]
		holderIDs := s.listDiskCopies(file)
		s.loseFile(true, file, holderIDs[1:]...)
		s.rollBackShard(backup, holderIDs[:1])
		requireFileCount := func(expected int64) {
			response, err := s.leader.Load().CountDependentFiles(s.t.Context(), &wire.DependentFilesRequest{PeerIds: holderIDs[:1]})
			if s.require(err); response.FileCount != expected {
				s.t.Fatalf("%d files depend on peer %d; expected %d", response.FileCount, holderIDs[0], expected)
			}
		}
		requireFileCount(0)
		_, err := s.leader.Load().RecoverVolume(s.t.Context(), &wire.RecoverVolumeRequest{
			VolumeId:         file.volumeID,
			UnconfirmedFiles: []*wire.FileEntry{{FileId: file.id, Generation: file.generation, SealedSize: volumeFileSize}},
			Copies:           []*wire.PeerCopies{{PeerId: holderIDs[0], Generations: []byte(seqset.Of(file.generation))}},
		})
		s.require(err)
		requireFileCount(1)
	})
}
