package catalog

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// deleteMoveSource returns the marker of the delete, and the FinishMove of a gateway that then sees the destination.
func (s *fencedShard) deleteMoveSource(destination *wire.VersionName) (markerID uint64, command *wire.FinishMove) {
	source, move := s.readCurrentObject(), &wire.PendingMove{}
	markerID = s.changeAt(100, 0, func(change *wire.ChangeName) {
		change.PendingMove = &wire.PendingMove{Destination: destination, Consumption: &wire.ConsumeVersion{FileId: source.FileId, Reference: source.Reference, Successor: destination}}
	}).VersionId
	s.readInto(makePendingMoveKey(source.Reference), move)
	return markerID, &wire.FinishMove{Reference: source.Reference, ObservedId: move.Consumption.ObservedId, HasContentHolder: true}
}

func TestLateFinishMoveLeavesSecondMoveOfRestoredSource(t *testing.T) {
	for _, hasContentHolder := range []bool{true, false} {
		shard := openVersion5Shard(t)
		finishMove := func(command *wire.FinishMove, expectedCount int64) {
			t.Helper()
			shard.execute(&wire.NameCommand{Command: &wire.NameCommand_FinishMove{FinishMove: command}})
			if state := shard.GetMeta().Versions; state.Count != expectedCount || state.PendingMoveCount != expectedCount {
				t.Fatalf("after {%v}, the shard has {%v}; expected %d versions and pending moves", command, state, expectedCount)
			}
		}
		shard.changeAt(100, 1, nil)
		markerID, first := shard.deleteMoveSource(nil)
		first.HasContentHolder = hasContentHolder
		shard.changeAt(100, 0, func(change *wire.ChangeName) { change.RemovedVersionId = &markerID })
		_, second := shard.deleteMoveSource(nil)
		finishMove(first, 1)
		finishMove(second, 0)
	}
}
