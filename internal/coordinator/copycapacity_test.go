package coordinator

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestCapacityTableSumsTheGatewaysThatAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStopped atomic.Bool
		current, earlierRelease := link.NewMux(), link.NewMux()
		wire.GetCopyCapacity.Handle(current, func(context.Context, *wire.Empty) (*wire.CopyCapacity, error) {
			if isStopped.Load() {
				return nil, link.Errorf(link.CodeUnavailable, "the gateway is stopped")
			}
			return &wire.CopyCapacity{TransferCount: 500}, nil
		})
		table := newCapacityTable(func(ctx context.Context, isMatch func(context.Context, string, link.Caller) bool) bool {
			return isMatch(ctx, "current", current) || isMatch(ctx, "earlier", earlierRelease)
		})
		requireTotal := func(delay time.Duration, expected int) {
			t.Helper()
			time.Sleep(delay)
			table.getTotal()
			if synctest.Wait(); table.getTotal() != expected {
				t.Fatalf("the total is %d; expected %d", table.getTotal(), expected)
			}
		}
		requireTotal(0, 500+fixedTransferCapacity)
		isStopped.Store(true)
		requireTotal(capacityLifetime/2, 500+fixedTransferCapacity)
		requireTotal(capacityLifetime, fixedTransferCapacity)
	})
}
