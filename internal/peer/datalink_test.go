package peer

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func startDialingPeer(t *testing.T) *fakeGateway {
	c := newFakeCluster(t, 1)
	invitation, _ := c.invite()
	startPeer(t, t.TempDir(), invitation)
	return c.gateways[c.addresses[0]]
}

func (g *fakeGateway) requestDial(address string, linkID uint64) error {
	_, err := wire.DialGateway.Call(g.cluster.t.Context(), g, &wire.DialGatewayRequest{GatewayAddress: address, LinkId: linkID})
	return err
}

func TestDuplicateRequestsShareOneDataLinkUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	g := startDialingPeer(t)
	for range 2 {
		testutil.RequireNoError(t, g.requestDial(g.address, 1))
	}
	if len(g.dataConns) != 1 {
		t.Fatalf("the peer opened %d data links; expected 1", len(g.dataConns))
	}
	first := <-g.dataConns
	testutil.RequireNoError(t, g.requestDial(g.address, 2))
	testutil.WaitUntil(t, "the first link is closed", func() bool { return first.Err() != nil })
	_, err := wire.ListVolumes.Call(t.Context(), <-g.dataConns, nil)
	testutil.RequireNoError(t, err)
}

func TestPeerDialsOnlyRegisteredGateways(t *testing.T) {
	t.Parallel()
	unregisteredAddress := newFakeCluster(t, 1).addresses[0]
	if err := startDialingPeer(t).requestDial(unregisteredAddress, 1); link.GetCode(err) != link.CodeDenied {
		t.Errorf("DialGateway returned %v; expected CodeDenied", err)
	}
}

func TestDataLinksInUseAreBounded(t *testing.T) {
	t.Parallel()
	set := newDataLinkSet(t.Context(), nil)
	for id := range uint64(maxDataLinks) {
		set.links[id] = &dataLink{id: id}
	}
	if _, err := set.getOrStartLink(&wire.DialGatewayRequest{LinkId: maxDataLinks}); link.GetCode(err) != link.CodeOverloaded {
		t.Errorf("a further dial returned %v; expected CodeOverloaded", err)
	}
}
