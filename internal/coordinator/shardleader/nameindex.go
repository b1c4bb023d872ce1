package shardleader

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// completeNameIndex returns once the index covers the names that an earlier release stored, or ctx ends.
func (n *nameService) completeNameIndex(ctx context.Context) {
	for pause := time.Duration(0); syncutil.Sleep(ctx, pause); {
		var state *wire.NameIndexState
		startedAt := time.Now()
		err := n.Group.View(func(reader pebble.Reader) (err error) {
			state, err = catalog.ReadNameIndexState(reader)
			return err
		})
		if state.GetIsComplete() {
			return
		}
		if err == nil {
			_, err = n.proposeName(ctx, &wire.NameCommand{Command: &wire.NameCommand_ExtendNameIndex{ExtendNameIndex: &wire.ExtendNameIndex{}}})
		}
		// The pause leaves half of the state machine's time to clients' changes.
		if pause = time.Since(startedAt); err != nil {
			pause = maintenanceInterval
		}
	}
}
