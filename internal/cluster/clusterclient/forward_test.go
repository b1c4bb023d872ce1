package clusterclient

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// stopLeaderAndForward makes the leader refuse connections, while the others redirect to it and forward with handler.
func (c *testCluster) stopLeaderAndForward(handler func(context.Context, *wire.ForwardToLeaderRequest) (*wire.ForwardToLeaderResponse, error)) {
	c.coordinators[0].stop()
	for _, m := range c.coordinators[1:] {
		wire.ForwardToLeader.Handle(m.mux, handler)
	}
}

func TestFollowerOfEarlierReleaseDoesNotEndCall(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	client := c.connectClient()
	c.coordinators[0].stop()
	wait := c.startDelete(client)
	waitUntil(t, "several rounds have failed", func() bool { return c.coordinators[1].callCount.Load() > 4 })
	close(c.coordinators[1].release)
	c.leader.Store(c.coordinators[1])
	expectCode(t, wait(), link.CodeOK)
}

func TestErrorOfForwardedCallIsFinal(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	client := c.connectClient()
	c.stopLeaderAndForward(func(context.Context, *wire.ForwardToLeaderRequest) (*wire.ForwardToLeaderResponse, error) {
		return &wire.ForwardToLeaderResponse{ErrorCode: uint32(link.CodeFenced)}, nil
	})
	expectCode(t, c.callLeader(client), link.CodeFenced)
	if address := client.GetLeaderAddress(wire.RootGroup); address != c.addresses[0] {
		t.Fatalf("the presumed leader is %q; expected %q, so that the next call dials it", address, c.addresses[0])
	}
}

func TestForwardedCallIsCancelled(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	client := c.connectClient()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	var isCancelled atomic.Bool
	c.stopLeaderAndForward(func(handlerContext context.Context, _ *wire.ForwardToLeaderRequest) (*wire.ForwardToLeaderResponse, error) {
		cancel()
		<-handlerContext.Done()
		isCancelled.Store(true)
		return nil, handlerContext.Err()
	})
	_, err := wire.RenewUpload.Call(ctx, client.GetLeader(wire.RootGroup), &wire.GenerationRequest{})
	expectCode(t, err, link.CodeUnavailable)
	waitUntil(t, "the follower's handler is cancelled", isCancelled.Load)
}
