package coordinator

import (
	"cmp"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/shardleader"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

type answeringNetwork struct{ shardleader.Network }

func (answeringNetwork) Route(uint64) link.Caller {
	return link.CallerFunc(func(context.Context, link.Request) (link.Response, error) { return link.Response{}, nil })
}

func TestOnlyRemovalsWaitForPeersPositions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		checked, recheckErr := make(chan struct{}), error(nil)
		isSent := func(method uint16) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			_, err := checkedNetwork{answeringNetwork{}, checked, func(ctx context.Context) error { return cmp.Or(ctx.Err(), recheckErr) }}.Route(1).Call(ctx, link.Request{Method: method})
			return err == nil
		}
		if !isSent(wire.Inventory.ID) || isSent(wire.Remove.ID) || isSent(wire.DropVolume.ID) {
			t.Error("before the check, expected an inventory and no removal to be sent")
		}
		if close(checked); !isSent(wire.Remove.ID) || !isSent(wire.DropVolume.ID) {
			t.Error("after the check, a removal was not sent")
		}
		if recheckErr = context.Canceled; !isSent(wire.Inventory.ID) || isSent(wire.Remove.ID) || isSent(wire.DropVolume.ID) {
			t.Error("without a recheck, expected an inventory and no removal to be sent")
		}
	})
}
