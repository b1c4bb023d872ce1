package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestRollbackSkipsNumbersOfClockThatWasAhead(t *testing.T) {
	beginTerm := func(shard *testShard, termID uint64, now time.Time) {
		shard.execute(&wire.HistoryCommand{TimeMs: now.UnixMilli(), Command: &wire.HistoryCommand_BeginTermId{BeginTermId: termID}})
	}
	for name, rollBack := range map[string]func(*testShard){"old disks": func(*testShard) {}, "restore": func(shard *testShard) { shard.restore(testRestoreTime) }} {
		t.Run(name, func(t *testing.T) {
			lost, shard := openTestShard(t), openTestShard(t)
			defer lost.close()
			defer shard.close()
			lost.upload(makeFileID(1), lostVolumeID, "")
			shard.upload(makeFileID(1), lostVolumeID, "")
			beginTerm(lost, 7, testRestoreTime.AddDate(1, 0, 0))
			lostFile := lost.execute(&catalogpb.BeginUpload{FileId: makeFileID(2), SealedSize: 100, VolumeId: lostVolumeID}).File
			meta := lost.GetMeta()
			position := &wire.HistoryPosition{
				Epoch: meta.Epoch, TermId: 7, ChangeCount: meta.History.ChangeCount, GenerationBase: meta.GenerationBase, PlacementBase: meta.PlacementBase,
			}

			rollBack(shard)
			beginTerm(shard, 8, testRestoreTime)
			shard.execute(&wire.HistoryCommand{
				TimeMs: testRestoreTime.UnixMilli(), Command: &wire.HistoryCommand_BeginRollback{BeginRollback: &wire.BeginRollback{LostPosition: position}},
			})
			volume := shard.GetVolume(lostVolumeID)
			if !volume.Unknown.Contains(lostFile.Generation) || volume.LastPlacement <= lost.GetVolume(lostVolumeID).LastPlacement {
				t.Errorf("the volume is %+v; expected generation %d to be unknown, and higher placements than the lost ones", volume, lostFile.Generation)
			}
			if isLost, err := IsPositionLost(shard.db, shard.GetMeta(), position); isLost || err != nil {
				t.Errorf("after its rollback was recorded, IsPositionLost returned %v, %v; expected false", isLost, err)
			}
		})
	}
}

func TestRootGroupAdoptsLostRevocations(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	requireSuccess(t, err)
	defer db.Close()
	applyRequests := func(directory *wire.Directory, requests ...*wire.UpdateDirectoryRequest) *wire.Directory {
		batch, root := db.NewIndexedBatch(), NewRoot()
		defer batch.Close()
		requireSuccess(t, SeedRoot(batch, directory))
		requireSuccess(t, root.Load(batch))
		for _, request := range requests {
			data, err := proto.Marshal(&catalogpb.RootCommand{Command: &catalogpb.RootCommand_UpdateDirectory{UpdateDirectory: request}})
			requireSuccess(t, err)
			result, err := root.Apply(batch, data)
			requireSuccess(t, err)
			requireSuccess(t, result.(Result).Err)
		}
		root.Publish()
		return root.GetState().Directory
	}
	old := &wire.Directory{
		Epoch: 1, Version: 1, CatalogVersion: wire.CatalogVersion3, RevokedPeerIds: []uint64{1, 2}, RevokedInvitationIds: []uint64{1},
		Credentials: []*wire.Credential{{AccessKey: "kept"}, {AccessKey: "revoked"}},
	}
	lost := applyRequests(old,
		&wire.UpdateDirectoryRequest{RemoveAccessKey: "revoked", AddCredential: &wire.Credential{AccessKey: "lost"}, CloseInvitationId: 5},
		&wire.UpdateDirectoryRequest{RevokePeerId: 3, RevokeInvitationId: 4, ReadmitPeerId: 2},
		&wire.UpdateDirectoryRequest{RevokePeerId: 2})
	// Peer 2 was revoked after its readmission. Peer 1 and invitation 1 were not.
	merged := applyRequests(old,
		&wire.UpdateDirectoryRequest{ReadmitPeerId: 1, ReadmitInvitationId: 1}, &wire.UpdateDirectoryRequest{ReadmitPeerId: 2},
		&wire.UpdateDirectoryRequest{MergeDirectory: lost})
	if merged.Version <= lost.Version || len(merged.Credentials) != 1 || merged.Credentials[0].AccessKey != "kept" ||
		!slices.Equal(slices.Sorted(slices.Values(merged.RevokedPeerIds)), []uint64{2, 3}) ||
		!slices.Equal(merged.RevokedInvitationIds, []uint64{4}) || !slices.Equal(merged.ClosedInvitationIds, []uint64{1, 5}) {
		t.Fatalf("the directory is {%v}; expected a version above, and the revocations of {%v}, except the readmitted ones", merged, lost)
	}
	readmitted := applyRequests(merged, &wire.UpdateDirectoryRequest{ReadmitPeerId: 2})
	if again := applyRequests(readmitted, &wire.UpdateDirectoryRequest{MergeDirectory: lost}); !proto.Equal(again, readmitted) {
		t.Errorf("a repeated merge changed the directory to {%v}; expected {%v}", again, readmitted)
	}
}

// Two peers that return with such copies on old disks would otherwise be taken for witnesses of a rollback.
func TestPurgedVolumeHasNoUnknownGenerations(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	file := shard.upload(makeFileID(1), lostVolumeID, "")
	shard.execute(&catalogpb.RemoveReference{FileId: makeFileID(1)})
	for placement := range uint32(3) {
		for _, change := range []catalogpb.ChangeHolder_Change{catalogpb.ChangeHolder_CHANGE_EXPIRE, catalogpb.ChangeHolder_CHANGE_FORGET} {
			requireSuccess(t, shard.execute(&catalogpb.ChangeHolder{VolumeId: lostVolumeID, Placement: placement + 1, Change: change}).Err)
		}
	}
	shard.execute(&catalogpb.PurgeRecords{VolumeId: lostVolumeID})
	if !shard.IsVolumePurged(lostVolumeID) {
		t.Fatalf("the volume is %+v; expected it to be purged", shard.GetVolume(lostVolumeID))
	}
	shard.execute(&wire.HistoryCommand{TimeMs: testRestoreTime.UnixMilli(), Command: &wire.HistoryCommand_BeginTermId{BeginTermId: 7}})
	for volumeID, expected := range map[uint64]bool{lostVolumeID: false, otherVolumeID: true} {
		if unknown, _ := shard.GetRecoveryState(volumeID); unknown.Contains(file.Generation) != expected {
			t.Errorf("generation %d of volume %016x is unknown: %v; expected %v", file.Generation, volumeID, !expected, expected)
		}
	}
}
