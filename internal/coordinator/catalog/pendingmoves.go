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
		t.write(makePendingMoveKey(reference), move)
		t.meta.Versions.PendingMoveCount++
	}
}

// removePendingMove returns the removed row, or nil if reference has none.
func (t *shardTransaction) removePendingMove(reference []byte) *wire.PendingMove {
	move := &wire.PendingMove{}
	if t.meta.Versions.GetPendingMoveCount() == 0 || !t.read(makePendingMoveKey(reference), move) {
		return nil
	}
	t.remove(makePendingMoveKey(reference))
	t.meta.Versions.PendingMoveCount--
	return move
}

func (t *shardTransaction) finishMove(command *wire.FinishMove) *wire.NameResult {
	if move := t.removePendingMove(command.Reference); move != nil && command.HasContentHolder {
		return t.consumeVersionOnce(move.Consumption)
	}
	return &wire.NameResult{}
}
