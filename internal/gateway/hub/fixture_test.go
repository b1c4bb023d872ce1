package hub

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/selwyn-commons/holdfast/internal/base/cputime"
	"github.com/selwyn-commons/holdfast/internal/cluster/liveness/livenesstest"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	// shortHeartbeat is for tests that wait for heartbeats; the others use longHeartbeat.
	shortHeartbeat = 500 * time.Millisecond
	longHeartbeat  = time.Minute
)

var waitUntil = livenesstest.WaitUntil

// testCluster is a set of hubs, each behind a proxy, and a coordinator's view of them.
type testCluster struct {
	t         testing.TB
	ctx       context.Context
	network   livenesstest.Network
	authority *identity.Authority
	pool      *link.Pool
	directory *wire.Directory
	timeouts  timeouts
	gateways  []*testGateway
	view      *presence.View
}

type testGateway struct {
	*Hub
	proxy *livenesstest.Proxy
	stop  func()
	// lastSeenPath applies from the next start.
	lastSeenPath string
	isConfirmed  func() bool
	// network carries the connections that the gateway dials.
	network *delayNetwork
	// The process's CPU time and its cores' idle time advance at these percentages of the wall clock.
	processPercent, idlePercent atomic.Int64
	isRefusingReads             atomic.Bool
}

func (g *testGateway) readCPUSample() cputime.Sample {
	unit := time.Duration(time.Now().UnixNano() / 100)
	return cputime.Sample{ProcessTime: unit * time.Duration(g.processPercent.Load()), IdleTime: unit * time.Duration(g.idlePercent.Load())}
}

func startCluster(t testing.TB, gatewayCount int, heartbeatInterval time.Duration) *testCluster {
	return startClusterOn(t, livenesstest.Loopback{}, gatewayCount, heartbeatInterval)
}

func startClusterOn(t testing.TB, network livenesstest.Network, gatewayCount int, heartbeatInterval time.Duration) *testCluster {
	c := &testCluster{
		network:   network,
		t:         t,
		ctx:       livenesstest.NewContext(t),
		authority: identity.NewAuthority(crypt.Key{1}),
		directory: &wire.Directory{Settings: &wire.Settings{HeartbeatIntervalMs: heartbeatInterval.Milliseconds()}},
		timeouts:  timeouts{hello: time.Minute, directory: time.Minute},
	}
	c.pool = livenesstest.NewPoolOn(t, network, c.authority)
	for range gatewayCount {
		g := &testGateway{proxy: livenesstest.NewProxyOn(t, network), network: &delayNetwork{Network: network}}
		c.gateways = append(c.gateways, g)
		c.directory.GatewayAddresses = append(c.directory.GatewayAddresses, g.proxy.GetAddress())
	}
	// All listen before any dials, because a pool fails calls for up to 250 ms after a refused dial.
	for _, g := range c.gateways {
		c.serveGateway(g)
	}
	for _, g := range c.gateways {
		g.SetDirectory(c.directory)
	}
	c.view = presence.NewView(c.pool, nil)
	t.Cleanup(c.view.Close)
	c.view.SetGateways(c.directory.GatewayAddresses, heartbeatInterval)
	return c
}

func (c *testCluster) startGateway(g *testGateway) {
	c.serveGateway(g)
	g.SetDirectory(c.directory)
}

func (c *testCluster) serveGateway(g *testGateway) {
	g.Hub = New(Config{
		Authority:            c.authority,
		Pool:                 livenesstest.NewPoolOn(c.t, g.network, c.authority),
		AdvertiseAddress:     g.proxy.GetAddress(),
		LastSeenPath:         g.lastSeenPath,
		IsDirectoryConfirmed: g.isConfirmed,
		ReadCPUSample:        g.readCPUSample,
		IsRefusingReads:      g.isRefusingReads.Load,
		Logger:               slog.New(slog.DiscardHandler),
	})
	g.timeouts = c.timeouts
	g.stop = g.proxy.Serve(c.t, g.Serve)
}

// rankGateways returns the gateways in the peer's order.
func (c *testCluster) rankGateways(p *mockPeer) (ranked []*testGateway) {
	for _, address := range wire.RankGateways(p.id, c.directory.GatewayAddresses) {
		for _, g := range c.gateways {
			if g.proxy.GetAddress() == address {
				ranked = append(ranked, g)
			}
		}
	}
	return ranked
}

func (c *testCluster) waitForState(p *mockPeer, expected presence.State) {
	c.t.Helper()
	waitUntil(c.t, "the peer is "+expected.String(), func() bool {
		state, _ := c.view.GetPeer(p.id)
		return state == expected
	})
}

// listOtherPeer makes g list a peer, because every peer is Unknown while none is online.
func (g *testGateway) listOtherPeer() { g.log.append(&wire.PeerPresence{PeerId: 1, Online: true}) }

// newPeerProxy returns a separate path to g, so that peers can be paused while servers are not.
func (c *testCluster) newPeerProxy(g *testGateway) *livenesstest.Proxy {
	proxy := livenesstest.NewProxyOn(c.t, c.network)
	proxy.SetBackend(g.proxy.GetAddress())
	return proxy
}

// mockPeer answers Ping with its health, and Read with its name.
type mockPeer struct {
	cluster          *testCluster
	id, invitationID uint64
	publicKey        ed25519.PublicKey
	privateKey       ed25519.PrivateKey
	certificate      []byte
	mux              *link.Mux
	handler          link.Caller // serves later connections
	hello            *wire.HelloRequest
	health           atomic.Pointer[wire.PeerHealth]
	gatewayAddresses atomic.Pointer[[]string]
}

// newPeer returns a peer that has a certificate of a personal invitation.
func (c *testCluster) newPeer(name string) *mockPeer {
	p := &mockPeer{cluster: c, invitationID: 77, mux: link.NewMux()}
	p.handler = p.mux
	var err error
	p.publicKey, p.privateKey, err = ed25519.GenerateKey(nil)
	expectCode(c.t, err, link.CodeOK)
	p.id = c.authority.DerivePeerID(name, p.publicKey)
	p.certificate, err = c.authority.IssuePeerCertificate(p.id, p.invitationID, p.publicKey)
	expectCode(c.t, err, link.CodeOK)
	p.health.Store(&wire.PeerHealth{Serving: true, Accepting: true})
	p.hello = &wire.HelloRequest{BootId: 1, Spec: &wire.PeerSpec{Name: name, QuotaBytes: 1 << 30}, Health: p.health.Load()}
	wire.Ping.Handle(p.mux, func(_ context.Context, request *wire.PingRequest) (*wire.PeerHealth, error) {
		if len(request.GatewayAddresses) > 0 {
			p.gatewayAddresses.Store(&request.GatewayAddresses)
		}
		return p.health.Load(), nil
	})
	wire.Read.HandleWithPayload(p.mux, func(context.Context, *wire.ReadRequest, []byte) (*wire.ReadResponse, []byte, error) {
		return nil, []byte(name), nil
	})
	return p
}

func (p *mockPeer) dial(proxy *livenesstest.Proxy) *link.Conn {
	c := p.cluster
	config := identity.NewPeerTLS(c.authority.GetPublicKey(), p.privateKey, p.certificate)
	conn, err := link.Dial(c.ctx, proxy.GetAddress(), config, link.Options{Handler: p.handler, DialSocket: c.network.Dial})
	expectCode(c.t, err, link.CodeOK)
	c.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// sendHello dials, and fails the test unless Hello returns the expected code.
func (p *mockPeer) sendHello(proxy *livenesstest.Proxy, expected link.Code) *link.Conn {
	p.cluster.t.Helper()
	conn := p.dial(proxy)
	_, err := wire.Hello.Call(p.cluster.ctx, conn, p.hello)
	expectCode(p.cluster.t, err, expected)
	return conn
}

func (p *mockPeer) connect(proxy *livenesstest.Proxy) *link.Conn {
	p.cluster.t.Helper()
	return p.sendHello(proxy, link.CodeOK)
}

func (p *mockPeer) expectRead(caller link.Caller) {
	p.cluster.t.Helper()
	_, payload, err := wire.Read.CallWithPayload(p.cluster.ctx, caller, &wire.ReadRequest{}, nil)
	if err != nil || string(payload) != p.hello.Spec.Name {
		p.cluster.t.Fatalf("Read returned %q and %v; expected %q", payload, err, p.hello.Spec.Name)
	}
}

func expectCode(t testing.TB, err error, expected link.Code) {
	t.Helper()
	if code := link.GetCode(err); code != expected {
		t.Fatalf("code is %v (%v); expected %v", code, err, expected)
	}
}

func waitForClose(t testing.TB, conn *link.Conn) {
	t.Helper()
	waitUntil(t, "the connection is closed", func() bool { return conn.Err() != nil })
}
