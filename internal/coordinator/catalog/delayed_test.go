package catalog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestUnansweredDeleteSparesLaterUploadOfKnownContent(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	fileID := makeFileID(1)
	shard.upload(fileID, 1, "")
	file, err := ReadFile(shard.db, fileID)
	requireSuccess(t, err)
	shard.upload(fileID, 1, "")
	result := shard.execute(&catalogpb.RemoveReference{FileId: fileID, Expected: &wire.FileVersion{
		VolumeId: file.VolumeId, Generation: file.Generation, ReferenceVersion: file.ReferenceVersion,
	}})
	if link.GetCode(result.Err) != link.CodeAborted || shard.GetVolume(1).Live.IsEmpty() {
		t.Fatalf("a delete from before the second upload returned %v and left the generations %v", result.Err, shard.GetVolume(1).Live)
	}
}

func TestDuplicateOfChangeInAbsentBucketTakesNoEffect(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	deletion := newNameChange(wire.ChangeName_KIND_DELETE, nil)
	shard.execute(deletion)
	shard.setBucket(1, wire.BucketRecord_STATE_ACTIVE)
	shard.execute(newNameChange(wire.ChangeName_KIND_PUT, nil))
	if result := shard.execute(deletion).Name; result.Status != wire.NameResult_STATUS_BUCKET_INACTIVE || len(result.References) > 0 {
		t.Fatalf("the duplicate of a refused delete returned %v", result)
	}
}

func TestEvictedCopyNeverCountsAgainBeforeItsRemoval(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.upload(makeFileID(1), 1, "")
	generation := []byte(seqset.Of(1))
	applyUpdate := func(update *catalogpb.CopyUpdate) {
		update.VolumeId, update.PeerId = 1, 3
		shard.execute(&catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{update}})
	}
	changeHolder := func(change catalogpb.ChangeHolder_Change) error {
		return shard.execute(&catalogpb.ChangeHolder{VolumeId: 1, Placement: 3, Change: change}).Err
	}
	if applyUpdate(&catalogpb.CopyUpdate{Evicted: generation}); !shard.GetVolume(1).FindPeer(3).HasFile(1) {
		t.Fatal("an active holder's copy was evicted")
	}
	requireSuccess(t, changeHolder(catalogpb.ChangeHolder_CHANGE_EXPIRE))
	applyUpdate(&catalogpb.CopyUpdate{Evicted: generation})
	applyUpdate(&catalogpb.CopyUpdate{Listed: generation, Stored: generation})
	if shard.GetVolume(1).FindPeer(3).HasFile(1) || changeHolder(catalogpb.ChangeHolder_CHANGE_READMIT) == nil {
		t.Fatal("the catalog relies on a holder whose removal order may still arrive")
	}
	applyUpdate(&catalogpb.CopyUpdate{Removed: generation})
	requireSuccess(t, changeHolder(catalogpb.ChangeHolder_CHANGE_READMIT))
}

func TestRestoreCancelsEvictionAndKeepsItsFile(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.upload(makeFileID(1), 1, "")
	shard.execute(&catalogpb.ChangeHolder{VolumeId: 1, Placement: 3, Change: catalogpb.ChangeHolder_CHANGE_EXPIRE})
	shard.execute(&catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{{VolumeId: 1, PeerId: 3, Evicted: []byte(seqset.Of(1))}}})
	batch := shard.db.NewIndexedBatch()
	requireSuccess(t, RestoreShard(batch, 2, time.Unix(1800000000, 0)))
	requireSuccess(t, batch.Commit(nil))
	requireSuccess(t, shard.Load(shard.db))
	file, err := ReadFile(shard.db, makeFileID(1))
	if holder := shard.GetVolume(1).FindPeer(3); err != nil || !HasGeneration(file) || !holder.Unremoved.IsEmpty() {
		t.Fatalf("after the restore, the file is %v (%v) and the holder is %+v", file, err, holder)
	}
}

func TestDuplicateOfDirectoryUpdateRevivesNoCredential(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	requireSuccess(t, err)
	defer db.Close()
	batch, root := db.NewIndexedBatch(), NewRoot()
	requireSuccess(t, SeedRoot(batch, &wire.Directory{Epoch: 1, Version: 1, Credentials: []*wire.Credential{{AccessKey: "first"}}}))
	requireSuccess(t, root.Load(batch))
	addition := &wire.UpdateDirectoryRequest{AddCredential: &wire.Credential{AccessKey: "second"}, ExpectedVersion: 1}
	removal := &wire.UpdateDirectoryRequest{RemoveAccessKey: "second", ExpectedVersion: 2}
	for step, request := range []*wire.UpdateDirectoryRequest{addition, removal, addition} {
		data, err := proto.Marshal(&catalogpb.RootCommand{Command: &catalogpb.RootCommand_UpdateDirectory{UpdateDirectory: request}})
		requireSuccess(t, err)
		_, err = root.Apply(batch, data)
		requireSuccess(t, err)
		root.Publish()
		exists := slices.ContainsFunc(root.GetState().Directory.Credentials, func(c *wire.Credential) bool { return c.AccessKey == "second" })
		if exists != (step == 0) {
			t.Fatalf("after step %d, the credential's existence is %v", step, exists)
		}
	}
}

func TestDelayedCommandAddsNoRemovedReference(t *testing.T) {
	for _, commandName := range []string{"AddReference", "CommitUpload"} {
		for _, isDuplicate := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/duplicate=%v", commandName, isDuplicate), func(t *testing.T) {
				shard, fileID := openVersion5Shard(t), makeFileID(1)
				named, removed := wire.NewReference(0, shard.now), wire.NewReference(0, shard.now)
				shard.upload(fileID, 1, string(named))
				addReference := func() {
					if commandName == "CommitUpload" {
						shard.execute(&catalogpb.CommitUpload{FileId: fileID, VolumeId: 1, Generation: 1, SyncedPlacements: []uint32{1, 2, 3}, Reference: removed})
					} else {
						shard.execute(newAddReference(fileID, removed, true))
					}
				}
				if isDuplicate {
					addReference()
					shard.requireReferenceCount(fileID, 2)
				}
				shard.execute(&catalogpb.RemoveReference{FileId: fileID, Reference: removed})
				addReference()
				shard.execute(&catalogpb.RemoveReference{FileId: fileID, Reference: named})
				if live := shard.GetVolume(1).Live; !live.IsEmpty() {
					t.Fatalf("the generations %v are live after the removal of the last name", live)
				}
			})
		}
	}
}

func newAddReference(fileID, reference []byte, isNew bool) *wire.NameCommand {
	return &wire.NameCommand{Command: &wire.NameCommand_AddReference{AddReference: &wire.FileReference{FileId: fileID, Reference: reference}}, IsNewReference: isNew}
}

func (s *testShard) requireReferenceCount(fileID []byte, expected uint64) {
	s.t.Helper()
	file, err := ReadFile(s.db, fileID)
	if requireSuccess(s.t, err); file.NameReferenceCount != expected {
		s.t.Fatalf("the file has %d references; expected %d", file.NameReferenceCount, expected)
	}
}

func TestReferenceTombstonePermitsRepairAndExpires(t *testing.T) {
	shard, fileID := openVersion5Shard(t), makeFileID(1)
	reference := wire.NewReference(0, shard.now)
	shard.upload(fileID, 1, "")
	shard.execute(&catalogpb.RemoveReference{FileId: fileID, Reference: reference})
	if status := shard.execute(newAddReference(fileID, reference, true)).Name.Status; status != wire.NameResult_STATUS_EXPIRED {
		t.Fatalf("adding a removed reference has status %v; expected %v", status, wire.NameResult_STATUS_EXPIRED)
	}
	// An accepted loss can restore the name in another shard.
	shard.execute(newAddReference(fileID, reference, false))
	shard.requireReferenceCount(fileID, 1)
	shard.execute(&wire.NameCommand{Command: &wire.NameCommand_AbortReferences{AbortReferences: &wire.AbortReferences{BeforeMs: shard.now.UnixMilli() + 1}}})
	shard.execute(&catalogpb.RemoveReference{FileId: fileID, Reference: reference})
	if count := countRecords[wire.Empty](shard.testShard, prefixRemoved); count != 0 {
		t.Fatalf("%d tombstones are older than the abort time; expected none", count)
	}
}
