package hub

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// claimMargin is the time for a claim beyond that of the probe which it may cause.
	claimMargin = time.Second
	// claimRetryInterval separates the claims of a session while another gateway keeps listing another boot.
	claimRetryInterval = time.Second
)

// claimIdentity has every other gateway that lists another boot of the peer decide between the two. It returns
// CodeConflict if s loses. A gateway that does not answer refuses nothing, so that its failure keeps no peer offline.
func (h *Hub) claimIdentity(ctx context.Context, s *session) error {
	gateways := h.view.ListGatewaysOfOtherBoots(s.principal.PeerID, s.bootID)
	if len(gateways) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, computeProbeTimeout(h.settings.Load().heartbeatInterval)+claimMargin)
	defer cancel()
	request := &wire.ClaimIdentityRequest{PeerId: s.principal.PeerID, BootId: s.bootID, RunningMs: time.Since(s.startedAt).Milliseconds()}
	var calls errgroup.Group
	for _, gateway := range gateways {
		calls.Go(func() error {
			if _, err := wire.ClaimIdentity.Call(ctx, gateway, request); link.GetCode(err) == link.CodeConflict {
				return err
			}
			return nil
		})
	}
	return calls.Wait()
}

// handleClaim serves ClaimIdentity.
func (h *Hub) handleClaim(ctx context.Context, request *wire.ClaimIdentityRequest) (*wire.Empty, error) {
	startedAt := time.Now().Add(-time.Duration(request.RunningMs) * time.Millisecond)
	incumbent := h.getSession(request.PeerId)
	if incumbent == nil || incumbent.bootID == request.BootId {
		return nil, nil
	}
	if err := checkIncumbent(ctx, incumbent, request.BootId, startedAt, h.settings.Load().heartbeatInterval); err != nil {
		return nil, err
	}
	h.closeSession(incumbent, "replaced on another gateway")
	return nil, nil
}

// handlePresenceChange is the view's onChange.
func (h *Hub) handlePresenceChange(peerID uint64) {
	h.closeObsoleteDataLink(peerID)
	s := h.getSession(peerID)
	if s == nil || !h.hasOtherBoot(s) {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if ctx := h.serveCtx; ctx.Err() == nil && s.isClaiming.CompareAndSwap(false, true) {
		h.waitGroup.Go(func() { h.resolveDuplicate(ctx, s) })
	}
}

func (h *Hub) hasOtherBoot(s *session) bool {
	return h.getSession(s.principal.PeerID) == s && len(h.view.ListGatewaysOfOtherBoots(s.principal.PeerID, s.bootID)) > 0
}

// resolveDuplicate ends one of two sessions that were admitted without knowledge of each other, as during a partition.
func (h *Hub) resolveDuplicate(ctx context.Context, s *session) {
	for h.hasOtherBoot(s) && ctx.Err() == nil {
		// A session whose process has ended must not win against its successor.
		if isAnswering(ctx, s, h.settings.Load().heartbeatInterval) && h.claimIdentity(ctx, s) != nil {
			h.closeSession(s, "another process has the identity")
		}
		syncutil.Sleep(ctx, claimRetryInterval)
	}
	s.isClaiming.Store(false)
	if ctx.Err() == nil {
		h.handlePresenceChange(s.principal.PeerID) // It may have been called just before the flag was cleared.
	}
}
