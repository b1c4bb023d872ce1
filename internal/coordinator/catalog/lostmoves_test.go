package catalog

import (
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
