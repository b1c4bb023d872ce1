package clusterclient

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestHedgeIsForwardedToUndialableLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	client := c.connectClient()
	c.stopLeaderAndForward(func(context.Context, *wire.ForwardToLeaderRequest) (*wire.ForwardToLeaderResponse, error) {
		return &wire.ForwardToLeaderResponse{}, nil
	})
	stalled := client.getMember(c.addresses[1])
	c.coordinators[1].stop()
	stalled.ReportStall()
	expectCode(t, client.getGroup(wire.RootGroup).runHedge(c.ctx, stalled, link.Request{Method: wire.RenewUpload.ID}).err, link.CodeOK)
}

func TestHedgeIsNotForwardedToItsPrimary(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	client := c.connectClient()
	var forwardedCount atomic.Int64
	c.stopLeaderAndForward(func(context.Context, *wire.ForwardToLeaderRequest) (*wire.ForwardToLeaderResponse, error) {
		forwardedCount.Add(1)
		return nil, link.Errorf(link.CodeUnavailable, "the leader is paused")
	})
	stalled := client.getMember(c.addresses[0])
	stalled.ReportStall()
	results := make(chan result, 1)
	go func() {
		results <- client.getGroup(wire.RootGroup).runHedge(c.ctx, stalled, link.Request{Method: wire.RenewUpload.ID})
	}()
	waitUntil(t, "several rounds have failed", func() bool { return c.coordinators[1].callCount.Load() > 4 })
	if count := forwardedCount.Load(); count > 0 {
		t.Errorf("%d calls were forwarded to the primary; expected none", count)
	}
	c.leader.Store(c.coordinators[1])
	expectCode(t, (<-results).err, link.CodeOK)
}
