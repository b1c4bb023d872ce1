package hub

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/liveness/livenesstest"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// connectThrough links the peer to g over network.
func (p *mockPeer) connectThrough(network *delayNetwork, g *testGateway) {
	c := p.cluster
	config := identity.NewPeerTLS(c.authority.GetPublicKey(), p.privateKey, p.certificate)
	conn, err := link.Dial(c.ctx, g.proxy.GetAddress(), config, link.Options{Handler: p.handler, DialSocket: network.Dial})
	expectCode(c.t, err, link.CodeOK)
	c.t.Cleanup(func() { _ = conn.Close() })
	_, err = wire.Hello.Call(c.ctx, conn, p.hello)
	expectCode(c.t, err, link.CodeOK)
}

func TestSlowGatewayOfTwoReportsIt(t *testing.T) {
	const peerCount, delay = 6, int64(50 * time.Millisecond)
	for name, test := range map[string]struct {
		isPathDelayed bool
		// delayedPeerCounts has the number of peers whose link to each gateway is delayed.
		delayedPeerCounts [2]int
		isFirstIdle       bool
		expected          [2]bool
	}{
		"FirstLink":            {isPathDelayed: true, delayedPeerCounts: [2]int{peerCount, 0}, expected: [2]bool{true, false}},
		"SecondLink":           {isPathDelayed: true, delayedPeerCounts: [2]int{0, peerCount}, expected: [2]bool{false, true}},
		"LinkOfIdleGateway":    {isPathDelayed: true, delayedPeerCounts: [2]int{peerCount, 0}, isFirstIdle: true},
		"FirstLinkAndModems":   {isPathDelayed: true, delayedPeerCounts: [2]int{peerCount, peerCount / 2}, expected: [2]bool{true, false}},
		"BothLinks":            {isPathDelayed: true, delayedPeerCounts: [2]int{peerCount, peerCount}},
		"PathBetweenGateways":  {isPathDelayed: true},
		"ModemsOfAllPeersOnly": {delayedPeerCounts: [2]int{peerCount, peerCount}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				t.Cleanup(func() { time.Sleep(time.Second) }) // Delayed writes outlast their connections.
				c := startClusterOn(t, new(livenesstest.PipeNetwork), 2, 5*time.Second)
				var delayed []*delayNetwork
				for peerIndex := range peerCount {
					p := c.newPeer(fmt.Sprint("peer-", peerIndex))
					for index, g := range c.gateways {
						network := &delayNetwork{Network: c.network}
						if p.connectThrough(network, g); peerIndex < test.delayedPeerCounts[index] {
							delayed = append(delayed, network)
						}
					}
				}
				if test.isPathDelayed {
					delayed = append(delayed, c.gateways[0].network, c.gateways[1].network)
				}
				for _, current := range []int64{0, 0, delay} {
					for _, network := range delayed {
						network.delay.Store(current)
					}
					if c.gateways[1].view.RecordActivity(); !test.isFirstIdle {
						c.gateways[0].view.RecordActivity()
					}
					time.Sleep(3 * time.Second)
				}
				if actual := [2]bool{c.gateways[0].IsSlow(), c.gateways[1].IsSlow()}; actual != test.expected {
					t.Errorf("IsSlow of the gateways is %v; expected %v", actual, test.expected)
				}
			})
		})
	}
}

func TestGatewayOfTwoThatWasSlowFromItsStartReportsIt(t *testing.T) {
	var symptom error
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) }) // Delayed writes outlast their connections.
		const delay = int64(50 * time.Millisecond)
		c := startClusterOn(t, new(livenesstest.PipeNetwork), 2, 5*time.Second)
		for _, g := range c.gateways {
			g.network.delay.Store(delay)
		}
		for peerIndex := range 6 {
			p, slowNetwork := c.newPeer(fmt.Sprint("peer-", peerIndex)), &delayNetwork{Network: c.network}
			slowNetwork.delay.Store(delay)
			p.connectThrough(slowNetwork, c.gateways[0])
			p.connectThrough(&delayNetwork{Network: c.network}, c.gateways[1])
		}
		for range 10 {
			for _, g := range c.gateways {
				g.view.RecordActivity()
			}
			time.Sleep(3 * time.Second)
		}
		if c.gateways[1].IsSlow() {
			t.Fatal("the gateway with fast links reports that it is slow")
		}
		if !c.gateways[0].IsSlow() {
			symptom = errors.New("IsSlow is false after 30 s, although every link of the gateway is delayed")
		}
	})
	testutil.ExpectFailure(t, "a gateway that was slow from its start stays healthy", symptom)
}
