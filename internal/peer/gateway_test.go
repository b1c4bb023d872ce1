package peer

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestMain(m *testing.M) {
	// The fuzzing engine leaves a signal handler running.
	goleak.VerifyTestMain(m, goleak.IgnoreAnyFunction("os/signal.NotifyContext.func1"))
}

const testHeartbeatInterval = 100 * time.Millisecond

// fakeGateway admits one peer. It sends no pings, so the peer's repeated Hello keeps the link alive.
type fakeGateway struct {
	cluster *fakeCluster
	address string
	conn    atomic.Pointer[link.Conn]
	hello   atomic.Pointer[wire.HelloRequest]
	// dataConns receives the admitted data links.
	dataConns chan *link.Conn
	// A refusing gateway admits no connection. A silent one does not answer Hello.
	isRefusing, isSilent atomic.Bool
	// silentConn is one connection on which Hello is not answered.
	silentConn atomic.Pointer[link.Conn]
	// helloError, if set, answers Hello. refusalCount counts those answers.
	helloError   atomic.Pointer[error]
	refusalCount atomic.Int64
}

type fakeCluster struct {
	t                   *testing.T
	authority           *identity.Authority
	gateways            map[string]*fakeGateway
	addresses           []string
	enrollCount         atomic.Int64
	revokedInvitationID atomic.Uint64
	needsRenewal        atomic.Bool
}

func newFakeCluster(t *testing.T, gatewayCount int) *fakeCluster {
	c := &fakeCluster{t: t, authority: identity.NewAuthority(crypt.NewKey()), gateways: map[string]*fakeGateway{}}
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	var starts []func()
	for range gatewayCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testutil.RequireNoError(t, err)
		g := &fakeGateway{cluster: c, address: listener.Addr().String(), dataConns: make(chan *link.Conn, maxDataLinks)}
		c.gateways[g.address], c.addresses = g, append(c.addresses, g.address)
		starts = append(starts, func() { _ = link.Serve(t.Context(), listener, c.authority.NewServerTLS(), g.acceptConnection) })
	}
	for _, start := range starts {
		servers.Go(start)
	}
	return c
}

func (g *fakeGateway) acceptConnection(state tls.ConnectionState) (link.Options, error) {
	c := g.cluster
	if g.isRefusing.Load() {
		return link.Options{}, link.Errorf(link.CodeUnavailable, "gateway is stopped")
	}
	principal, err := c.authority.Identify(state)
	mux := link.NewMux()
	wire.Enroll.Handle(mux, func(_ context.Context, request *wire.EnrollRequest) (*wire.EnrollResponse, error) {
		peerID, invitationID := principal.PeerID, principal.InvitationID
		if principal.Role == identity.RoleAnonymous {
			invitation, err := c.authority.VerifyInvitation(request.Invitation)
			if err != nil || invitation.ID == c.revokedInvitationID.Load() {
				return nil, link.Errorf(link.CodeDenied, "invitation is revoked")
			}
			peerID, invitationID = c.authority.DerivePeerID(invitation.PeerName, request.PublicKey), invitation.ID
		}
		if invitationID == c.revokedInvitationID.Load() {
			return nil, link.Errorf(link.CodeDenied, "invitation is revoked")
		}
		c.enrollCount.Add(1)
		c.needsRenewal.Store(false)
		certificate, err := c.authority.IssuePeerCertificate(peerID, invitationID, request.PublicKey)
		return &wire.EnrollResponse{Certificate: certificate}, err
	})
	wire.Hello.Handle(mux, func(ctx context.Context, request *wire.HelloRequest) (*wire.HelloResponse, error) {
		if g.isSilent.Load() || g.silentConn.Load() == link.GetConn(ctx) {
			<-link.GetConn(ctx).Done()
			return nil, ctx.Err()
		}
		if principal.InvitationID == c.revokedInvitationID.Load() {
			return nil, link.Errorf(link.CodeDenied, "invitation is revoked")
		}
		if err := g.helloError.Load(); err != nil {
			g.refusalCount.Add(1)
			return nil, *err
		}
		g.hello.Store(request)
		g.conn.Store(link.GetConn(ctx))
		return &wire.HelloResponse{
			GatewayAddresses:    c.addresses,
			HeartbeatIntervalMs: testHeartbeatInterval.Milliseconds(),
			RenewCertificate:    c.needsRenewal.Load(),
		}, nil
	})
	wire.OpenDataLink.Handle(mux, func(ctx context.Context, _ *wire.OpenDataLinkRequest) (*wire.Empty, error) {
		g.dataConns <- link.GetConn(ctx)
		return nil, nil
	})
	wire.ReadArchive.HandleWithPayload(mux, func(_ context.Context, request *wire.ArchivePart, _ []byte) (*wire.Empty, []byte, error) {
		return nil, []byte("an archive")[request.Offset:], nil
	})
	return link.Options{Handler: mux}, err
}

func (g *fakeGateway) isLinked() bool { return g.conn.Load() != nil && g.conn.Load().Err() == nil }

// Call retries across reconnections, which a loaded machine can cause.
func (g *fakeGateway) Call(ctx context.Context, request link.Request) (response link.Response, err error) {
	testutil.WaitUntil(g.cluster.t, "a call reaches the peer", func() bool {
		if !g.isLinked() {
			return false
		}
		response, err = g.conn.Load().Call(ctx, request)
		return !link.IsTransportError(err)
	})
	return response, err
}

// invite returns a personal invitation that names only the first gateway.
func (c *fakeCluster) invite() (text string, id uint64) {
	return c.authority.NewInvitation(identity.InvitationOptions{GatewayAddresses: c.addresses[:1], PeerName: "alice"})
}

func (c *fakeCluster) waitForLinks(addresses ...string) {
	c.t.Helper()
	testutil.WaitUntil(c.t, "exactly the expected gateways are linked", func() bool {
		linkedCount := 0
		for _, g := range c.gateways {
			if g.isLinked() {
				linkedCount++
			}
		}
		for _, address := range addresses {
			if !c.gateways[address].isLinked() {
				return false
			}
		}
		return linkedCount == len(addresses)
	})
}

func runPeer(ctx context.Context, directory, invitation string) error {
	return Run(ctx, Config{DataDirectory: directory, Invitation: invitation, Logger: slog.New(slog.DiscardHandler), SharedProcess: true})
}

func startPeer(t *testing.T, directory, invitation string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var peer sync.WaitGroup
	peer.Go(func() {
		if err := runPeer(ctx, directory, invitation); err != nil {
			t.Errorf("Run returned %v", err)
		}
	})
	stop = func() { cancel(); peer.Wait() }
	t.Cleanup(stop)
	return stop
}
