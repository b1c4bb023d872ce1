package catalog

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestRestoreKeepsSlotsOfUnfinishedGenerations(t *testing.T) {
	entries := []*wire.FileEntry{{FileId: makeFileID(1), Generation: 1, SealedSize: 100}}
	recordInventories := func(peerIDs ...uint64) proto.Message {
		progress := &wire.RecoveryProgress{RollbackTimeMs: testRestoreTime.UnixMilli(), InventoriedPeerIds: peerIDs}
		return &wire.HistoryCommand{Command: &wire.HistoryCommand_RecordProgress{RecordProgress: progress}}
	}
	confirmRemovals := func(peerIDs ...uint64) proto.Message {
		command := &catalogpb.UpdateCopies{}
		for _, peerID := range peerIDs {
			command.Updates = append(command.Updates, &catalogpb.CopyUpdate{VolumeId: lostVolumeID, PeerId: peerID, Removed: []byte(seqset.Of(1))})
		}
		return command
	}
	// Peer 3 may have a copy until the last command of each case.
	for name, testCase := range map[string]struct {
		isAborted, expiresHolder bool
		commands                 []proto.Message
		expectedVolumeID         uint64
	}{
		"pending, no copy":        {commands: []proto.Message{recordInventories(1, 2), recordInventories(3)}, expectedVolumeID: otherVolumeID},
		"pending, holder expires": {commands: []proto.Message{recordInventories(1, 2)}, expiresHolder: true, expectedVolumeID: otherVolumeID},
		"pending, copy found": {expectedVolumeID: lostVolumeID, commands: []proto.Message{recordInventories(1, 2), &wire.RecoverVolumeRequest{
			VolumeId: lostVolumeID, UnconfirmedFiles: entries, Copies: []*wire.PeerCopies{{PeerId: 3, Generations: []byte(seqset.Of(1))}},
		}}},
		"aborted after the backup": {expectedVolumeID: otherVolumeID, commands: []proto.Message{
			&wire.RecoverVolumeRequest{VolumeId: lostVolumeID, RemovedFiles: entries}, recordInventories(1, 2, 3),
			confirmRemovals(1, 2), &catalogpb.PurgeRecords{VolumeId: lostVolumeID}, confirmRemovals(3),
		}},
		"aborted before the backup": {isAborted: true, expectedVolumeID: otherVolumeID, commands: []proto.Message{
			recordInventories(1, 2, 3), confirmRemovals(1, 2), confirmRemovals(3),
		}},
	} {
		t.Run(name, func(t *testing.T) {
			shard := openVersion3Shard(t)
			defer shard.close()
			shard.execute(&catalogpb.BeginUpload{FileId: makeFileID(1), SealedSize: 100, VolumeId: lostVolumeID, PeerIds: []uint64{1, 2, 3}})
			if testCase.isAborted {
				shard.execute(&catalogpb.AbortUpload{VolumeId: lostVolumeID, Generation: 1})
			}
			shard.restore(testRestoreTime)
			commands := testCase.commands
			if testCase.expiresHolder {
				placement := shard.GetVolume(lostVolumeID).FindPeer(3).Placement
				commands = append(commands, &catalogpb.ChangeHolder{VolumeId: lostVolumeID, Placement: placement, Change: catalogpb.ChangeHolder_CHANGE_EXPIRE})
			}
			upload := &catalogpb.BeginUpload{FileId: makeFileID(1), SealedSize: 100, VolumeId: otherVolumeID, PeerIds: []uint64{4, 5, 6, 7}}
			for index, command := range commands {
				if result := shard.execute(upload); link.GetCode(result.Err) != link.CodeUnavailable {
					t.Fatalf("before command %d, an upload to %d other peers returned %v and %v; expected a refusal", index, testCopyLimit, result.File, result.Err)
				}
				requireSuccess(t, shard.execute(command).Err)
			}
			if result := shard.execute(upload); result.Err != nil || result.File.VolumeId != testCase.expectedVolumeID {
				t.Fatalf("the upload returned %v and %v; expected volume %016x", result.File, result.Err, testCase.expectedVolumeID)
			}
		})
	}
}
