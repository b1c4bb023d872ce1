package shardleader

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// uploadAndDeleteFile completes one attempt of request, and then deletes its file.
func (s *simulation) uploadAndDeleteFile(request *wire.BeginUploadRequest) {
	file, err := s.storeFile(request.FileId, request.SealedSize, 3)
	s.require(err)
	write, err := s.leader.Load().prepareCommit(&wire.CommitUploadRequest{
		FileId: file.id, VolumeId: file.volumeID, Generation: file.generation, Placements: file.placements, RequestKey: request.RequestKey,
	})
	s.require(err)
	s.require(s.leader.Load().executeWrite(s.t.Context(), write))
	s.require(s.deleteFile(file))
}

func newKeyedIntent(requestKey string) *wire.BeginUploadRequest {
	return &wire.BeginUploadRequest{FileId: make([]byte, 32), SealedSize: smallFileSize, RequestKey: []byte(requestKey)}
}

func TestLateAttemptOfDeletedUploadGetsNoTargets(t *testing.T) {
	runSimulation(t, layout{12, 6, 3, 1}, func(s *simulation) {
		leader, request := s.leader.Load(), newKeyedIntent("first")
		s.uploadAndDeleteFile(request)
		if response, err := leader.BeginUpload(t.Context(), request); link.GetCode(err) != link.CodeAborted {
			s.t.Errorf("BeginUpload returned %v, %v; expected %v", response, err, link.CodeAborted)
		}
		if file, err := leader.readFile(request.FileId); err != nil || catalog.HasGeneration(file) {
			s.t.Errorf("the record is %v, %v; expected no new generation", file, err)
		}
		if response, err := leader.BeginUpload(t.Context(), newKeyedIntent("second")); len(response.GetTargets()) < wire.AcknowledgementGroups {
			s.t.Errorf("another request's BeginUpload returned %v, %v; expected targets", response, err)
		}
	})
}

func TestIntentThatCommitsAfterDeleteOfItsUploadGetsNoTargets(t *testing.T) {
	runSimulation(t, layout{12, 6, 3, 1}, func(s *simulation) {
		leader, request := s.leader.Load(), newKeyedIntent("first")
		write, err := leader.prepareWrite(&wire.ShardWrite{Write: &wire.ShardWrite_BeginUpload{BeginUpload: request}})
		s.require(err)
		s.uploadAndDeleteFile(request)
		outcome, err := catalog.Propose(t.Context(), leader.Group, write.command)
		s.require(err)
		if result, err := write.finish(outcome); link.GetCode(err) != link.CodeAborted {
			s.t.Errorf("the result is %v, %v; expected %v", result, err, link.CodeAborted)
		}
	})
}
