package catalog

// The command that retains a move's source also records the move's last step, so that step needs neither its client nor its gateway.

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func makePendingMoveKey(reference []byte) []byte {
	return slices.Concat(wire.MakeNameKey(wire.NameTable_NAME_TABLE_PENDING_MOVES), reference)
}

// addPendingMove takes the reference of a version that has just been retained. move may be nil.
func (t *shardTransaction) addPendingMove(reference []byte, move *wire.PendingMove) {
	if move.GetConsumption() != nil && t.hasCatalogVersion5() {
		move.Consumption.ObservedId = t.meta.Versions.LastVersionId
		t.write(makePendingMoveKey(reference), move)
		t.meta.Versions.PendingMoveCount++
	}
}

// readPendingMove returns nil if reference has none.
func (t *shardTransaction) readPendingMove(reference []byte) *wire.PendingMove {
	if move := (&wire.PendingMove{}); t.meta.Versions.GetPendingMoveCount() > 0 && t.read(makePendingMoveKey(reference), move) {
		return move
	}
	return nil
}

func (t *shardTransaction) removePendingMove(reference []byte) {
	if t.readPendingMove(reference) != nil {
		t.remove(makePendingMoveKey(reference))
		t.meta.Versions.PendingMoveCount--
	}
}

func (t *shardTransaction) finishMove(command *wire.FinishMove) *wire.NameResult {
	move := t.readPendingMove(command.Reference)
	if move == nil || move.Consumption.ObservedId != command.ObservedId {
		return &wire.NameResult{}
	}
	if t.removePendingMove(command.Reference); !command.HasContentHolder {
		return &wire.NameResult{}
	}
	return t.consumeVersionOnce(move.Consumption)
}
