package hub

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// An incumbent has one heartbeat interval, within these bounds, to answer when another boot connects.
	minProbeTimeout = 500 * time.Millisecond
	maxProbeTimeout = 2 * time.Second
	maxRunningTime  = 100 * 365 * 24 * time.Hour
)

// enrollPeer issues a certificate for an invitation, or renews the connection's certificate.
func (p *peerHandler) enrollPeer(ctx context.Context, request *wire.EnrollRequest) (*wire.EnrollResponse, error) {
	authority := p.hub.config.Authority
	if len(request.PublicKey) != ed25519.PublicKeySize {
		return nil, link.Errorf(link.CodeInvalid,
			"public_key has %d bytes; expected %d", len(request.PublicKey), ed25519.PublicKeySize)
	}
	peerID, invitationID, isLimited := p.principal.PeerID, p.principal.InvitationID, false
	if p.principal.Role == identity.RoleAnonymous {
		invitation, err := authority.VerifyInvitation(request.Invitation)
		if err != nil {
			return nil, link.Errorf(link.CodeDenied, "invitation is refused: %v", err)
		}
		peerID, invitationID, isLimited = authority.DerivePeerID(invitation.PeerName, request.PublicKey), invitation.ID, invitation.IsLimited
	} else if !bytes.Equal(request.PublicKey, getPublicKey(link.GetConn(ctx))) {
		return nil, link.Errorf(link.CodeDenied, "public_key %x differs from that of the certificate to renew", request.PublicKey)
	}
	// The confirmation is read first, so that it applies to the settings. An old directory may lack revocations.
	isConfirmed := p.hub.isDirectoryConfirmed()
	settings, err := p.hub.waitForSettings(ctx)
	if err != nil {
		return nil, err
	}
	if !isConfirmed {
		return nil, link.Errorf(link.CodeUnavailable, "gateway %s has not confirmed that its directory is current", p.hub.config.AdvertiseAddress)
	}
	if err := settings.checkRevocation(peerID, invitationID); err != nil {
		return nil, err
	}
	if p.principal.Role == identity.RoleAnonymous && settings.closedInvitationIDs[invitationID] {
		return nil, newRevokedInvitationError(invitationID)
	}
	if isLimited {
		// A use is a computer's key. All computers that have a personal invitation get the same peerID.
		if err := p.hub.config.UseInvitation(ctx, invitationID, authority.DerivePeerID("", request.PublicKey)); err != nil {
			return nil, err
		}
	}
	certificate, err := authority.IssuePeerCertificate(peerID, invitationID, request.PublicKey)
	if err != nil {
		return nil, err
	}
	return &wire.EnrollResponse{Certificate: certificate, AcceptsFormerCertificate: true}, nil
}

func (h *Hub) isDirectoryConfirmed() bool {
	return h.config.IsDirectoryConfirmed == nil || h.config.IsDirectoryConfirmed()
}

// checkAdmission refuses a revoked peer. CodeDenied ends the peer's process, so it needs a confirmed directory: another may lack a readmission.
func (h *Hub) checkAdmission(principal identity.Principal) error {
	isConfirmed := h.isDirectoryConfirmed()
	err := h.settings.Load().checkRevocation(principal.PeerID, principal.InvitationID)
	if err != nil && !isConfirmed {
		return link.Errorf(link.CodeUnavailable, "gateway %s has not confirmed that its directory is current, in which %v", h.config.AdvertiseAddress, err)
	}
	return err
}

func newRevokedInvitationError(invitationID uint64) error {
	return link.Errorf(link.CodeDenied, "invitation %016x is revoked; ask the archive's operator for a new one", invitationID)
}

func (h *Hub) listInvitedPeers(_ context.Context, request *wire.InvitedPeersRequest) (*wire.InvitedPeersResponse, error) {
	response := &wire.InvitedPeersResponse{}
	for s := range h.iterateSessions {
		if s.principal.InvitationID == request.InvitationId {
			response.PeerIds = append(response.PeerIds, s.principal.PeerID)
		}
	}
	return response, nil
}

// getPublicKey returns the key of a peer's certificate.
func getPublicKey(conn *link.Conn) []byte {
	key, _ := conn.GetTLSState().PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	return key
}

// admitPeer serves Hello: it makes the connection the peer's session.
func (p *peerHandler) admitPeer(ctx context.Context, request *wire.HelloRequest) (*wire.HelloResponse, error) {
	h, conn, receivedAt := p.hub, link.GetConn(ctx), time.Now()
	spec, err := normalizeSpec(request.Spec, conn.RemoteAddr())
	if err != nil {
		return nil, err
	}
	if err := p.checkName(spec.Name, getPublicKey(conn)); err != nil {
		return nil, err
	}
	if request.RunningMs < 0 || request.RunningMs > maxRunningTime.Milliseconds() {
		return nil, link.Errorf(link.CodeInvalid,
			"running_ms is %d; expected 0 to %d", request.RunningMs, maxRunningTime.Milliseconds())
	}
	settings, err := h.waitForSettings(ctx)
	if err != nil {
		return nil, err
	}
	if err := p.addOrigin(spec, request, conn, settings.isTrial); err != nil {
		return nil, err
	}
	if err := h.checkAdmission(p.principal); err != nil {
		return nil, err
	}
	s := newSession(conn, p.principal, request, spec, receivedAt)
	s.route = h.view.NewDirectRoute(p.principal.PeerID, s, nil)
	for isInstalled := false; !isInstalled; {
		incumbent := h.getSession(p.principal.PeerID)
		if incumbent != nil && incumbent.conn == conn {
			break
		}
		if err := checkIncumbent(ctx, incumbent, s.bootID, s.startedAt, settings.heartbeatInterval); err != nil {
			return nil, err
		}
		if incumbent == nil || incumbent.bootID != s.bootID {
			if err := h.claimIdentity(ctx, s); err != nil {
				return nil, err
			}
		}
		if isInstalled, err = h.installSession(s, incumbent, settings); err != nil {
			return nil, err
		}
	}
	listed, ordered := h.listPeerGateways(settings, p.principal.PeerID)
	return &wire.HelloResponse{
		GatewayAddresses:        listed,
		OrderedGatewayAddresses: ordered,
		HeartbeatIntervalMs:     settings.heartbeatInterval.Milliseconds(),
		RenewCertificate:        p.principal.NeedsRenewal,
	}, nil
}

// checkName enforces the name of a personal invitation. Such a peer's ID derives from that name, and any other
// peer's from its key.
func (p *peerHandler) checkName(name string, publicKey []byte) error {
	authority, peerID := p.hub.config.Authority, p.principal.PeerID
	if authority.DerivePeerID("", publicKey) == peerID || authority.DerivePeerID(name, publicKey) == peerID {
		return nil
	}
	return link.Errorf(link.CodeInvalid, "name is %q; expected the name in the peer's personal invitation", name)
}

// checkIncumbent returns CodeConflict when incumbent is another boot than bootID, started before startedAt, and answers.
func checkIncumbent(ctx context.Context, incumbent *session, bootID uint64, startedAt time.Time, heartbeatInterval time.Duration) error {
	if incumbent == nil || incumbent.bootID == bootID || startedAt.Before(incumbent.startedAt) {
		return nil
	}
	if !isAnswering(ctx, incumbent, heartbeatInterval) || ctx.Err() != nil {
		return ctx.Err()
	}
	return link.Errorf(link.CodeConflict,
		"peer %016x is already connected by a process that started earlier; stop one of them, or enrol with a new data directory",
		incumbent.principal.PeerID)
}

func computeProbeTimeout(heartbeatInterval time.Duration) time.Duration {
	return min(max(heartbeatInterval, minProbeTimeout), maxProbeTimeout)
}

// isAnswering pings a session, and reports whether its process sent anything in return.
func isAnswering(ctx context.Context, s *session, heartbeatInterval time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, computeProbeTimeout(heartbeatInterval))
	defer cancel()
	start := time.Now()
	_, err := wire.Ping.Call(ctx, s.conn, &wire.PingRequest{})
	return err == nil || !link.IsTransportError(err) && s.conn.GetIdleTime() < time.Since(start)
}
