package catalog

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestLostMovesAreUndone(t *testing.T) {
	const destinationID = 1000
	for name, test := range map[string]struct {
		isPending      bool
		laterContents  []int
		lastVersionID  uint64
		expectedObject int64
	}{
		"finished move":      {lastVersionID: destinationID - 1, expectedObject: 1},
		"pending move":       {isPending: true, lastVersionID: destinationID - 1, expectedObject: 1},
		"surviving copy":     {lastVersionID: destinationID},
		"rewritten source":   {laterContents: []int{2}, expectedObject: 2},
		"deleted again":      {laterContents: []int{2, 0}},
		"pending and kept":   {isPending: true, lastVersionID: destinationID},
		"pending and stored": {isPending: true, laterContents: []int{2, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			shard := openVersion5Shard(t)
			shard.changeAt(100, 1, nil)
			if _, command := shard.deleteMoveSource(&wire.VersionName{Bucket: "bucket", Key: "moved", VersionId: destinationID}); !test.isPending {
				shard.execute(&wire.NameCommand{Command: &wire.NameCommand_FinishMove{FinishMove: command}})
			}
			for _, contentNumber := range test.laterContents {
				shard.changeAt(200, contentNumber, nil)
			}
			batch := shard.db.NewIndexedBatch()
			defer batch.Close()
			requireSuccess(t, UndoLostMoves(batch, LastVersionIDs{test.lastVersionID}, time.UnixMilli(300)))
			restored := openRestoreTransaction(batch)
			object := restored.readObject(wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, "bucket", "key"))
			if object.GetSize() != test.expectedObject || object != nil && restored.readObject(makeDeletedKey("bucket", "key")) != nil {
				t.Errorf("the source has {%v}; expected the content %d, and no row among the deleted keys beside an object", object, test.expectedObject)
			}
		})
	}
}

// finishMoveAway moves the object of the test key to the version destinationID of another key.
func (s *fencedShard) finishMoveAway(destinationID uint64) {
	destination := &wire.VersionName{Bucket: "bucket", Key: "moved", VersionId: destinationID}
	_, command := s.deleteMoveSource(destination)
	s.execute(&wire.NameCommand{Command: &wire.NameCommand_FinishMove{FinishMove: command}})
}

// undoLostMoves applies two accepted losses, and returns the sizes of the test key's object and retained versions, the latest first.
func (s *fencedShard) undoLostMoves(lastVersionID uint64) (objectSize int64, versionSizes []int64) {
	batch := s.db.NewIndexedBatch()
	defer batch.Close()
	for _, timeMs := range []int64{300, 400} {
		requireSuccess(s.t, UndoLostMoves(batch, LastVersionIDs{lastVersionID}, time.UnixMilli(timeMs)))
	}
	restored := openRestoreTransaction(batch)
	nextID := uint64(math.MaxUint64)
	for version := restored.findVersion("bucket", "key", nextID); version != nil; version = restored.findVersion("bucket", "key", nextID-1) {
		for _, marker := range version.Retention.DeleteMarkers {
			if marker.VersionId <= version.VersionId || marker.VersionId >= nextID {
				s.t.Fatalf("version %d has the marker %d; expected one before version %d", version.VersionId, marker.VersionId, nextID)
			}
		}
		if version.Retention.IsDeleted && len(version.Retention.DeleteMarkers) == 0 || !restored.read(makeIDKey(prefixNamed, version.Reference), &wire.Empty{}) {
			s.t.Fatalf("the version is {%v}; expected a delete marker, and a reference that is in use", version)
		}
		versionSizes, nextID = append(versionSizes, version.Size), version.VersionId
	}
	if count := restored.meta.Versions.Count; count != int64(len(versionSizes)) {
		s.t.Fatalf("the shard counts %d versions; expected %d", count, len(versionSizes))
	}
	return restored.readObject(wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, "bucket", "key")).GetSize(), versionSizes
}

func TestLostMovesOfRewrittenSourceBecomeVersions(t *testing.T) {
	// A positive step writes that content, zero deletes the object, and a negative one moves it to the version with the opposite ID.
	for name, test := range map[string]struct {
		steps            []int
		expectedObject   int64
		expectedVersions []int64
	}{
		"rewritten":       {[]int{1, -1000, 2}, 2, []int64{1}},
		"deleted again":   {[]int{1, -1000, 2, 0}, 0, []int64{2, 1}},
		"moved thrice":    {[]int{1, 2, -1000, 3, -1001, 4, -1002}, 4, []int64{3, 2, 1}},
		"later move kept": {[]int{1, -1000, 2, -10}, 0, []int64{1}},
		"both moves kept": {[]int{1, -9, 2, -10}, 0, nil},
		"same content":    {[]int{1, -1000, 1}, 1, nil},
	} {
		t.Run(name, func(t *testing.T) {
			shard := openVersion5Shard(t)
			for _, step := range test.steps {
				if step < 0 {
					shard.finishMoveAway(uint64(-step))
				} else {
					shard.changeAt(100, step, nil)
				}
			}
			if object, versions := shard.undoLostMoves(999); object != test.expectedObject || !slices.Equal(versions, test.expectedVersions) {
				t.Errorf("the source has the content %d and the versions %v; expected %d and %v", object, versions, test.expectedObject, test.expectedVersions)
			}
		})
	}
}

func TestLostMoveIsNotUndoneAfterLiftedTakedown(t *testing.T) {
	for startMs, expectedObject := range map[int64]int64{50: 1, 200: 0} {
		shard := openVersion5Shard(t)
		shard.changeAt(100, 1, nil)
		takedown := &wire.Takedown{FileId: shard.readCurrentObject().FileId, Number: 1, Stage: wire.Takedown_STAGE_LIFTED, Start: &wire.TakedownRequest{TimeMs: startMs}}
		shard.finishMoveAway(1000)
		shard.execute(&wire.NameCommand{Command: &wire.NameCommand_SetTakedown{SetTakedown: &wire.SetTakedown{Takedown: takedown}}})
		if object, versions := shard.undoLostMoves(999); object != expectedObject || len(versions) > 0 {
			t.Errorf("after a takedown at %d, the source has the content %d and the versions %v; expected %d and none", startMs, object, versions, expectedObject)
		}
	}
}

func TestUndoneMoveKeepsMovedGeneration(t *testing.T) {
	shard, expected := openVersion5Shard(t), &wire.FileGeneration{VolumeId: 7, Generation: 9}
	shard.changeAt(100, 1, nil)
	successor := &wire.VersionName{Bucket: "bucket", Key: "moved", VersionId: 1000}
	moved := shard.readCurrentObject()
	_, finish := shard.deleteMoveSource(successor)
	shard.execute(&wire.NameCommand{Command: &wire.NameCommand_ConsumeVersion{ConsumeVersion: &wire.ConsumeVersion{
		FileId: moved.FileId, Reference: moved.Reference, Successor: successor, ObservedId: finish.ObservedId, MovedGeneration: expected,
	}}})
	batch := shard.db.NewIndexedBatch()
	defer batch.Close()
	requireSuccess(t, UndoLostMoves(batch, LastVersionIDs{0}, time.UnixMilli(300)))
	restored, recorded := openRestoreTransaction(batch), &wire.FileGeneration{}
	object := restored.readObject(wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, "bucket", "key"))
	if restored.read(wire.MakeUndoneMoveKey(object.GetReference()), recorded); recorded.VolumeId != expected.VolumeId || recorded.Generation != expected.Generation {
		t.Errorf("the undone move has the generation {%v}; expected {%v}", recorded, expected)
	}
}
