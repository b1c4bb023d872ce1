package catalog

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const testCopyLimit = 4

type fataler interface {
	Helper()
	Fatalf(format string, args ...any)
}

func requireSuccess(t fataler, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

type testShard struct {
	*Shard
	t  fataler
	db *pebble.DB
}

func openTestShard(t fataler) *testShard { return openTestShardWithIndex(t, 0) }

func openTestShardWithIndex(t fataler, index uint32) *testShard {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	requireSuccess(t, err)
	batch := db.NewBatch()
	requireSuccess(t, SeedShard(batch, index, &wire.Directory{Epoch: 1, Settings: &wire.Settings{Target: 3, Spare: testCopyLimit - 3}}))
	requireSuccess(t, batch.Commit(nil))
	shard := &testShard{NewShard(), t, db}
	requireSuccess(t, shard.Load(db))
	return shard
}

func (s *testShard) close() { requireSuccess(s.t, s.db.Close()) }

func (s *testShard) execute(message proto.Message) Result {
	command := &catalogpb.ShardCommand{}
	fields := command.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); field.Message() == message.ProtoReflect().Descriptor() {
			proto.Merge(command.ProtoReflect().Mutable(field).Message().Interface(), message)
		}
	}
	data, err := proto.Marshal(command)
	requireSuccess(s.t, err)
	batch := s.db.NewIndexedBatch()
	result, err := s.Apply(batch, data)
	requireSuccess(s.t, err)
	requireSuccess(s.t, batch.Commit(nil))
	s.Publish()
	return result.(Result)
}

func makeFileID(number int) []byte { return bytes.Repeat([]byte{byte(number)}, 32) }

func (s *testShard) upload(fileID []byte, volumeID uint64, reference string) *catalogpb.FileRecord {
	file := s.execute(&catalogpb.BeginUpload{FileId: fileID, SealedSize: 100, VolumeId: volumeID, PeerIds: []uint64{1, 2, 3}}).File
	requireSuccess(s.t, s.execute(&catalogpb.CommitUpload{
		FileId: fileID, VolumeId: file.VolumeId, Generation: file.Generation, SyncedPlacements: []uint32{1, 2, 3}, Reference: []byte(reference),
	}).Err)
	return file
}

func TestCommitNeedsThreeActiveHolders(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.execute(&catalogpb.BeginUpload{FileId: makeFileID(1), VolumeId: 1, PeerIds: []uint64{1, 2, 3}})
	shard.execute(&catalogpb.AddHolder{VolumeId: 1, PeerId: 4, Staged: true})
	for _, placements := range [][]uint32{{1, 2}, {1, 2, 2}, {1, 2, 4}, {1, 2, 9}} {
		result := shard.execute(&catalogpb.CommitUpload{FileId: makeFileID(1), VolumeId: 1, Generation: 1, SyncedPlacements: placements})
		if link.GetCode(result.Err) != link.CodeAborted {
			t.Errorf("commit with placements %v returned %v, expected an abort", placements, result.Err)
		}
	}
}

func TestExpiredHolderConfirmsOnlyItsRecordedCopies(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.upload(makeFileID(1), 1, "")
	shard.upload(makeFileID(2), 1, "")
	shard.execute(&catalogpb.BeginUpload{FileId: makeFileID(3), VolumeId: 1})
	requireSuccess(t, shard.execute(&catalogpb.ChangeHolder{VolumeId: 1, Placement: 3, Change: catalogpb.ChangeHolder_CHANGE_EXPIRE}).Err)
	shard.execute(&catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{{VolumeId: 1, PeerId: 3, Evicted: []byte(seqset.Of(2))}}})
	for index, expected := range []link.Code{link.CodeOK, link.CodeAborted, link.CodeAborted} {
		commit := &catalogpb.CommitUpload{FileId: makeFileID(index + 1), VolumeId: 1, Generation: uint64(index + 1), SyncedPlacements: []uint32{1, 2, 3}}
		if err := shard.execute(commit).Err; link.GetCode(err) != expected {
			t.Errorf("commit of generation %d returned %v; expected %v", commit.Generation, err, expected)
		}
	}
}

func TestAbortedGenerationCannotCommit(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	begin := &catalogpb.BeginUpload{FileId: makeFileID(1), VolumeId: 1, PeerIds: []uint64{1, 2, 3}}
	shard.execute(begin)
	shard.execute(&catalogpb.AbortUpload{VolumeId: 1, Generation: 1})
	shard.execute(begin)
	result := shard.execute(&catalogpb.CommitUpload{FileId: makeFileID(1), VolumeId: 1, Generation: 1, SyncedPlacements: []uint32{1, 2, 3}})
	if link.GetCode(result.Err) != link.CodeAborted {
		t.Fatalf("commit of an aborted generation returned %v", result.Err)
	}
}

func TestFileIsDeletedWithItsLastReference(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	fileID := makeFileID(1)
	for _, reference := range []string{"a", "a", "b"} {
		shard.upload(fileID, 1, reference)
	}
	if result := shard.execute(&catalogpb.RemoveReference{FileId: fileID}); link.GetCode(result.Err) != link.CodeConflict {
		t.Fatalf("delete by hash of a named file returned %v", result.Err)
	}
	for step, reference := range []string{"a", "a", "c", "b"} {
		shard.execute(&catalogpb.RemoveReference{FileId: fileID, Reference: []byte(reference)})
		if isDeleted := shard.GetVolume(1).Live.IsEmpty(); isDeleted != (reference == "b") {
			t.Fatalf("after step %d, deleted is %v", step, isDeleted)
		}
	}
	deletes, isComplete, err := ListDeletes(shard.db, 0, shard.GetMeta().DeleteCount)
	if err != nil || !isComplete || len(deletes) != 1 || !bytes.Equal(deletes[0].File.FileId, fileID) {
		t.Fatalf("ListDeletes = %v, %v, %v", deletes, isComplete, err)
	}
}

func TestDelayedDuplicateOfDeleteRemovesNothing(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	fileID := makeFileID(1)
	makeDelete := func(file *catalogpb.FileRecord) *catalogpb.RemoveReference {
		return &catalogpb.RemoveReference{FileId: fileID, Expected: &wire.FileVersion{
			VolumeId: file.VolumeId, Generation: file.Generation, ReferenceVersion: file.ReferenceVersion,
		}}
	}
	ofAbsentFile, ofFirstUpload := makeDelete(&catalogpb.FileRecord{}), makeDelete(shard.upload(fileID, 1, ""))
	if !shard.execute(ofFirstUpload).Changed {
		t.Fatal("the delete of the current version removed nothing")
	}
	shard.upload(fileID, 1, "")
	shard.upload(fileID, 1, "name")
	named, err := ReadFile(shard.db, fileID)
	requireSuccess(t, err)
	refused := makeDelete(named)
	if result := shard.execute(refused); link.GetCode(result.Err) != link.CodeConflict {
		t.Fatalf("delete by hash of a named file returned %v", result.Err)
	}
	shard.execute(&catalogpb.RemoveReference{FileId: fileID, Reference: []byte("name")})
	for _, duplicate := range []*catalogpb.RemoveReference{ofAbsentFile, ofFirstUpload, refused} {
		if shard.execute(duplicate); shard.GetVolume(1).Live.IsEmpty() {
			t.Fatalf("the duplicate %v deleted the file", duplicate)
		}
	}
}

func TestDeletedContentMovesOnlyAfterItsRemoval(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	fileID := makeFileID(1)
	shard.upload(fileID, 1, "")
	for removedCount, expectedVolumeID := range []uint64{1, 1, 1, 2} {
		shard.execute(&catalogpb.RemoveReference{FileId: fileID})
		for peerID := range uint64(removedCount) {
			update := &catalogpb.CopyUpdate{VolumeId: 1, PeerId: peerID + 1, Removed: []byte(seqset.Range(1, 10))}
			shard.execute(&catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{update}})
		}
		if file := shard.upload(fileID, 2, ""); file.VolumeId != expectedVolumeID {
			t.Fatalf("with %d removals confirmed, the volume is %d, expected %d", removedCount, file.VolumeId, expectedVolumeID)
		}
	}
}

func drawCommand(t *rapid.T, shard *testShard) proto.Message {
	fileID := makeFileID(rapid.IntRange(0, 1).Draw(t, "file"))
	volumeID, peerID := rapid.Uint64Range(1, 2).Draw(t, "volume"), rapid.Uint64Range(1, 8).Draw(t, "peer")
	file, err := ReadFile(shard.db, fileID)
	requireSuccess(t, err)
	drawSet := func(name string) []byte {
		return []byte(seqset.Of(rapid.SliceOfN(rapid.Uint64Range(1, 4), 0, 3).Draw(t, name)...))
	}
	switch rapid.IntRange(0, 8).Draw(t, "kind") {
	case 0:
		return &catalogpb.BeginUpload{FileId: fileID, SealedSize: 100, VolumeId: volumeID, PeerIds: []uint64{3 * volumeID, 3*volumeID + 1, 3*volumeID + 2}}
	case 1:
		return &catalogpb.CommitUpload{
			FileId: fileID, VolumeId: file.VolumeId, Generation: file.Generation,
			SyncedPlacements: []uint32{1, 2, 3, 5}, UndeliveredPlacements: []uint32{4},
		}
	case 2:
		return &catalogpb.AbortUpload{VolumeId: file.VolumeId, Generation: file.Generation}
	case 3:
		return &catalogpb.RemoveReference{FileId: fileID}
	case 4:
		return &catalogpb.AddHolder{VolumeId: volumeID, PeerId: peerID, Staged: rapid.Bool().Draw(t, "staged")}
	case 5, 6:
		command := &catalogpb.ChangeHolder{
			VolumeId: volumeID, Placement: rapid.Uint32Range(1, 5).Draw(t, "placement"),
			Change: catalogpb.ChangeHolder_Change(rapid.Int32Range(1, 8).Draw(t, "change")),
		}
		if volume := shard.GetVolume(volumeID); volume != nil {
			command.ExpectedVersion = volume.Version
		}
		return command
	}
	return &catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{{
		VolumeId: volumeID, PeerId: peerID, Stored: drawSet("stored"), Listed: drawSet("listed"), Lost: drawSet("lost"),
		Corrupt: drawSet("corrupt"), Removed: drawSet("removed"),
	}}}
}

func checkVolume(t *rapid.T, shard *testShard, volume *Volume) {
	if volume.CountUnexpired() > testCopyLimit || volume.LiveBytes != 100*volume.Live.Count() {
		t.Fatalf("volume has %d slots and %d live bytes: %+v", volume.CountUnexpired(), volume.LiveBytes, volume)
	}
	for _, holder := range volume.Holders {
		if !holder.Missing.Subtract(volume.Live).IsEmpty() || !holder.Undelivered.Union(holder.Corrupt).Subtract(holder.Missing).IsEmpty() {
			t.Fatalf("holder's sets are not nested: %+v", holder)
		}
		if !holder.Unremoved.Intersect(volume.Live.Union(volume.Pending)).IsEmpty() {
			t.Fatalf("holder is ordered to remove a live or pending generation: %+v", holder)
		}
	}
	for generation := range volume.Live.Union(volume.Pending).All() {
		entry, err := ReadManifestEntry(shard.db, volume.ID, generation)
		requireSuccess(t, err)
		file, err := ReadFile(shard.db, entry.FileId)
		if err != nil || !HasGeneration(file) || file.VolumeId != volume.ID || file.Generation != generation {
			t.Fatalf("generation %d of volume %d belongs to record %v (%v)", generation, volume.ID, file, err)
		}
	}
}

func TestRandomCommandsKeepInvariants(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shard := openTestShard(t)
		defer shard.close()
		for range 80 {
			before := shard.listVolumes()
			if result := shard.execute(drawCommand(t, shard)); result.Err != nil && !maps.Equal(before, shard.listVolumes()) {
				t.Fatalf("a rejected command changed a volume: %v", result.Err)
			}
			for _, id := range slices.Sorted(maps.Keys(shard.volumes.byID)) {
				checkVolume(t, shard, shard.GetVolume(id))
			}
		}
		reloaded := NewShard()
		requireSuccess(t, reloaded.Load(shard.db))
		if !proto.Equal(reloaded.meta, shard.meta) || len(reloaded.volumes.byID) != len(shard.volumes.byID) {
			t.Fatalf("reloaded meta is %v, expected %v", reloaded.meta, shard.meta)
		}
		for id, volume := range shard.listVolumes() {
			if !proto.Equal(reloaded.GetVolume(id).encode(), volume.encode()) {
				t.Fatalf("reloaded volume is %+v, expected %+v", reloaded.GetVolume(id), volume)
			}
		}
	})
}
