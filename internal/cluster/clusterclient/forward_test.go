package clusterclient

import (
	"context"
	"log/slog"
	"path/filepath"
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

func TestForwardedCallExchangesPositions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	store, err := OpenPositionStore(filepath.Join(t.TempDir(), "positions"), slog.New(slog.DiscardHandler))
	expectCode(t, err, link.CodeOK)
	t.Cleanup(func() { expectCode(t, store.Close(), link.CodeOK) })
	c.setDirectory(c.makeDirectory(1, 1))
	client := c.newClient(Options{CoordinatorAddresses: c.addresses, Positions: store, GatewayAddress: "gateway"})
	_, err = client.WaitForDirectory(c.ctx)
	expectCode(t, err, link.CodeOK)
	c.stopLeaderAndForward(func(_ context.Context, request *wire.ForwardToLeaderRequest) (*wire.ForwardToLeaderResponse, error) {
		if report, err := wire.DecodeWitnessReport(request.Header); report.GetGatewayAddress() != "gateway" {
			t.Errorf("the forwarded report is %v (%v); expected the gateway's", report, err)
		}
		header, err := wire.AppendWitnessReport(nil, &wire.WitnessReport{Position: &wire.HistoryPosition{Epoch: 1, TermId: 2, ChangeCount: 3}})
		return &wire.ForwardToLeaderResponse{Header: header}, err
	})
	_, err = wire.RenewUpload.Call(c.ctx, client.GetLeader(wire.GetShardGroup(0)), &wire.GenerationRequest{})
	expectCode(t, err, link.CodeOK)
	if position := store.getPosition(0); position.GetChangeCount() != 3 {
		t.Fatalf("the recorded position is %v; expected the leader's", position)
	}
}
