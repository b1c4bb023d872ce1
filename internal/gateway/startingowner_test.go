package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/locate"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestUnconfirmedOwnerDelaysNoRead(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, owner *Gateway) {
		ownerMux := link.NewMux()
		wire.ReadSegment.HandleWithBorrowedPayload(ownerMux, owner.serveSegment)
		g, file := c.startGateway(t, Config{GetCacheOwner: func(uint64) link.Caller { return ownerMux }}), c.addFile(1, 1000, 1)
		testutil.WaitUntil(t, "the gateway is confirmed", g.IsConfirmed)
		wire.ListDeadCopies.Handle(c.leader.mux, func(ctx context.Context, _ *wire.ListDeadCopiesRequest) (*wire.ListDeadCopiesResponse, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		owner.SetRegistration(locate.Registration{Epoch: 1, ShardCount: 1, IncarnationID: 2})
		startTime := time.Now() // The simulation's clock advances only while every goroutine waits.
		_, err := readRange(t.Context(), g, file, 0, -1)
		if elapsed := time.Since(startTime); err != nil || elapsed > 100*time.Millisecond {
			t.Errorf("the read returned %v after %v; expected no wait for the owner's tombstones", err, elapsed)
		}
	})
}
