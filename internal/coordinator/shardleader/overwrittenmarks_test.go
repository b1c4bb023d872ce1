package shardleader

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestOverwrittenMarkIsAdoptedUnlessDeleteFollowedIt(t *testing.T) {
	for name, isAdopted := range map[string]bool{"delete before the mark": true, "delete after the mark": false} {
		t.Run(name, func(t *testing.T) {
			runMarkSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation, file *simulatedFile) {
				mark, acknowledgement, peerID := s.makeCurrentMark(file), s.group.shard.GetMeta().GenerationBase, s.listDiskCopies(file)[0]
				position := s.restartUnconfirmed("gateway")
				position.ChangeCount++
				s.reportPosition("gateway", position)
				s.setBlockedMethods(peerID, wire.Remove.ID)
				laterGeneration := acknowledgement - 1
				request := &wire.RecoverVolumeRequest{
					VolumeId: file.volumeID, RemovedFiles: []*wire.FileEntry{{FileId: file.id, Generation: file.generation}},
					Files: []*wire.FileEntry{{FileId: file.id, Generation: laterGeneration, SealedSize: volumeFileSize}},
				}
				if !isAdopted {
					request.Marks = map[uint64]*wire.MarkSummary{file.generation: {Acknowledged: acknowledgement, Deleted: acknowledgement}}
				}
				result, err := catalog.Propose(s.t.Context(), s.group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_RecoverVolume{RecoverVolume: request}})
				if s.require(err); result.Recovery.RecoveredCount != 1 {
					s.t.Fatalf("the recovery returned %v; expected one recovered file", result.Recovery)
				}
				s.editPeers(func(peer *mockPeer) {
					s.registerFile(file.volumeID, mark)
					peer.getPack(file.volumeID).removeFile(0, mark.Generation, "")
				}, peerID)
				key := holderKey{file.volumeID, peerID}
				marks, err := s.leader.Load().listEarlierMarks(s.t.Context(), key, s.group.shard.GetVolume(file.volumeID).Live)
				if s.require(err); (marks[laterGeneration] != nil) != isAdopted {
					s.t.Fatalf("the marks are %v; expected adoption to be %t", marks, isAdopted)
				}
			})
		})
	}
}
