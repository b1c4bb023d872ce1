package hub

import (
	"math"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/cluster/liveness/livenesstest"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestEnrollmentAndRenewal(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, longHeartbeat)
	g := c.gateways[0]
	for _, personalName := range []string{"", "alice"} {
		p := c.newPeer("alice")
		p.certificate, p.id = nil, c.authority.DerivePeerID(personalName, p.publicKey)
		options := identity.InvitationOptions{GatewayAddresses: c.directory.GatewayAddresses, PeerName: personalName}
		foreign, _ := identity.NewAuthority(crypt.Key{2}).NewInvitation(options)
		_, err := wire.Enroll.Call(c.ctx, p.dial(g.proxy), &wire.EnrollRequest{Invitation: foreign, PublicKey: p.publicKey})
		expectCode(t, err, link.CodeDenied)
		p.sendHello(g.proxy, link.CodeDenied)

		invitation, _ := c.authority.NewInvitation(options)
		enrolled, err := wire.Enroll.Call(c.ctx, p.dial(g.proxy), &wire.EnrollRequest{Invitation: invitation, PublicKey: p.publicKey})
		expectCode(t, err, link.CodeOK)
		p.certificate = enrolled.Certificate
		conn := p.connect(g.proxy)
		if _, presence := g.GetPeer(p.id); presence.GetSpec().GetNetwork() != "127.0.0.0/24" {
			t.Fatalf("presence is %v; expected network 127.0.0.0/24", presence)
		}
		_, err = wire.Enroll.Call(c.ctx, conn, &wire.EnrollRequest{PublicKey: make([]byte, 32)})
		expectCode(t, err, link.CodeDenied)
		renewed, err := wire.Enroll.Call(c.ctx, conn, &wire.EnrollRequest{PublicKey: p.publicKey})
		expectCode(t, err, link.CodeOK)

		p.certificate, p.hello.Spec.Name = renewed.Certificate, "bob"
		if personalName == "" {
			p.connect(g.proxy)
		} else {
			p.sendHello(g.proxy, link.CodeInvalid)
		}
	}
}

func TestPeerCannotCallServerMethodsOrOtherPeers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOn(t, new(livenesstest.PipeNetwork), 1, longHeartbeat)
		g, other := c.gateways[0], c.newPeer("other")
		other.connect(g.proxy)
		conn := c.newPeer("alice").connect(g.proxy)
		for _, request := range []link.Request{
			{Method: wire.WatchPresence.ID}, {Method: wire.CopyFiles.ID},
			{Method: wire.Read.ID, Target: other.id}, {Method: wire.Hello.ID, Target: other.id},
		} {
			_, err := conn.Call(c.ctx, request)
			expectCode(t, err, link.CodeDenied)
		}
		_, err := conn.Call(c.ctx, link.Request{Method: wire.Hello.ID, Payload: make([]byte, maxPeerRequestSize+1)})
		expectCode(t, err, link.CodeOverloaded)
	})
}

func TestRevocationDisconnectsAndRefuses(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOn(t, new(livenesstest.PipeNetwork), 1, longHeartbeat)
		g, alice, bob := c.gateways[0], c.newPeer("alice"), c.newPeer("bob")
		aliceConn, bobConn := alice.connect(g.proxy), bob.connect(g.proxy)
		c.directory.RevokedPeerIds = []uint64{alice.id}
		g.SetDirectory(c.directory)
		waitForClose(t, aliceConn)
		waitForClose(t, alice.sendHello(g.proxy, link.CodeDenied))
		bob.expectRead(g.Route(bob.id))

		c.directory.RevokedInvitationIds = []uint64{bob.invitationID}
		g.SetDirectory(c.directory)
		waitForClose(t, bobConn)
		_, err := wire.Enroll.Call(c.ctx, bob.dial(g.proxy), &wire.EnrollRequest{PublicKey: bob.publicKey})
		expectCode(t, err, link.CodeDenied)
	})
}

func TestConnectionWithoutHelloIsClosed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOn(t, new(livenesstest.PipeNetwork), 1, longHeartbeat)
		g := c.gateways[0]
		g.stop()
		c.timeouts.hello = time.Second
		c.startGateway(g)
		p := c.newPeer("alice")
		p.connect(g.proxy)
		waitForClose(t, p.dial(g.proxy))
		p.expectRead(g.Route(p.id))
	})
}

func TestOneBootPerIdentity(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOn(t, new(livenesstest.PipeNetwork), 1, longHeartbeat)
		g, p := c.gateways[0], c.newPeer("alice")
		expectBoot := func(expected uint64) {
			t.Helper()
			if _, presence := g.GetPeer(p.id); presence.GetBootId() != expected {
				t.Fatalf("presence is %v; expected boot %d", presence, expected)
			}
		}
		p.hello.BootId, p.hello.RunningMs = 1, time.Hour.Milliseconds()
		first := p.connect(g.proxy)
		p.hello.BootId, p.hello.RunningMs = 2, 0
		p.sendHello(g.proxy, link.CodeConflict)
		expectBoot(1)

		path := c.newPeerProxy(g)
		p.hello.BootId, p.hello.RunningMs = 3, 2*time.Hour.Milliseconds()
		p.connect(path)
		waitForClose(t, first)
		expectBoot(3)

		path.Pause()
		p.hello.BootId, p.hello.RunningMs = 4, 0
		p.connect(g.proxy)
		expectBoot(4)
		p.expectRead(g.Route(p.id))
	})
}

func TestNormalizeSpec(t *testing.T) {
	address := &net.TCPAddr{IP: net.ParseIP("2001:db8:1:2::3"), Port: 1}
	for _, spec := range []*wire.PeerSpec{
		nil, {Name: strings.Repeat("a", 65)}, {Name: "a\nb"}, {Network: "\x1b[2J"}, {Name: "a\u202eb"}, {Name: "a\u200bb"}, {Name: "a\u2028b"},
		{TimeZoneMinutes: proto.Int32(841)}, {TimeZoneMinutes: proto.Int32(-721)}, {QuotaBytes: -1}, {UplinkBytesPerSecond: -1},
	} {
		_, err := normalizeSpec(spec, address)
		expectCode(t, err, link.CodeInvalid)
	}
	for _, name := range []string{
		"Ada\u00a0Lovelace", "Ada\u202f:", "山田\u3000太郎", "👩\u200d💻", "❤\ufe0f", "\U0001faea", "نامه\u200cای",
		"🏴\U000e0067\U000e0062\U000e0077\U000e006c\U000e0073\U000e007f",
	} {
		if _, err := normalizeSpec(&wire.PeerSpec{Name: name, Network: name}, address); err != nil {
			t.Error(err)
		}
	}
	spec, err := normalizeSpec(&wire.PeerSpec{Name: "Zoë's laptop"}, address)
	if err != nil || spec.Network != "2001:db8:1::/48" {
		t.Fatalf("normalizeSpec returned %v and %v", spec, err)
	}
}

func TestLargestSnapshotFitsInOneMessage(t *testing.T) {
	label := strings.Repeat("a", wire.MaxLabelBytes)
	largest := &wire.PeerPresence{
		PeerId: 1, Online: true, BootId: 1, ConnectionId: 1,
		Spec: &wire.PeerSpec{
			Name: label, Network: label, TimeZoneMinutes: proto.Int32(wire.MaxTimeZoneMinutes),
			QuotaBytes: wire.MaxDeclaredBytes, UplinkBytesPerSecond: wire.MaxDeclaredBytes, FormerPeerId: 1, ComputerId: 1,
			InvitationTag: 1, FormerInvitationTag: 1, ComputerBootId: 1,
			ProgramVersion: label[:wire.MaxVersionBytes], Platform: label[:wire.MaxPlatformBytes], AcceptsUpdates: true,
		},
		Health: &wire.PeerHealth{Serving: true, Accepting: true, UsedBytes: wire.MaxDeclaredBytes, InventoryVersion: math.MaxUint64},
	}
	if size := maxSessions * proto.Size(&wire.WatchPresenceResponse{Peers: []*wire.PeerPresence{largest}}); size > link.MaxMessageSize-100 {
		t.Fatalf("the largest snapshot has %d bytes; the limit is %d", size, link.MaxMessageSize)
	}
}

func TestFormerCertificateMustBeOfTheSameKeyAndCluster(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOn(t, new(livenesstest.PipeNetwork), 1, longHeartbeat)
		g, p := c.gateways[0], c.newPeer("alice")
		issueCertificate := func(authority *identity.Authority, publicKey []byte) []byte {
			certificate, err := authority.IssuePeerCertificate(7, 1, publicKey)
			expectCode(t, err, link.CodeOK)
			return certificate
		}
		for _, p.hello.FormerCertificate = range [][]byte{
			{1}, issueCertificate(c.authority, make([]byte, 32)), issueCertificate(identity.NewAuthority(crypt.Key{2}), p.publicKey),
		} {
			p.sendHello(g.proxy, link.CodeInvalid)
		}
		p.hello.FormerCertificate, p.hello.Spec.FormerPeerId, p.hello.Spec.ComputerId = issueCertificate(c.authority, p.publicKey), 8, 9
		p.connect(g.proxy)
		if _, presence := g.GetPeer(p.id); presence.GetSpec().GetFormerPeerId() != 7 || presence.GetSpec().GetComputerId() != 0 {
			t.Fatalf("presence is %v; expected former_peer_id 7 and no computer_id", presence)
		}
	})
}
