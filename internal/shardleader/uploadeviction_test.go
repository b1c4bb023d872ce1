package shardleader

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/wire"
)

// A gateway that could not reach the holders reports them as failed, although the leader can read all their copies.
func TestUploadKeepsReadableCopiesInThreeGroups(t *testing.T) {
	runSimulation(t, layout{24, 12, 3, 2}, func(s *simulation) {
		file := s.uploadFiles(1, smallFileSize)[0]
		holders := s.listDiskCopies(file)
		request := &wire.BeginUploadRequest{FileId: file.id, SealedSize: smallFileSize, FailedPeerIds: holders}
		_, _ = s.leader.Load().BeginUpload(s.t.Context(), request) // The upload may be refused.
		s.requireDiskCopies(file, holders...)
		repeated, err := s.storeFile(file.id, smallFileSize, 3)
		s.require(err)
		s.require(s.commitFile(repeated))
	})
}
