package client

import (
	"context"
	"net/http"
	"time"
)

const invitationsPath = "/v1/invitations"

// InvitationRequest is the body of POST /v1/invitations.
type InvitationRequest struct {
	// Count is 1 by default.
	Count int `json:"count,omitempty"`
	// MaxUses is the most peers that can join with each invitation, or 0 for no limit.
	MaxUses int `json:"max_uses,omitempty"`
	// LifetimeSeconds is 30 days if it is nil, and unlimited if it is 0.
	LifetimeSeconds *uint32 `json:"lifetime_s,omitempty"`
	Label           string  `json:"label,omitempty"`
}

// Invitation is a new invitation.
type Invitation struct {
	// Text is a secret, and is not on record.
	Text string `json:"invitation"`
	ID   string `json:"invitation_id"`
}

// NewInvitations is the response to POST /v1/invitations.
type NewInvitations struct {
	Invitations      []Invitation `json:"invitations"`
	GatewayAddresses []string     `json:"gateway_addresses"`
}

// InvitationSummary describes an invitation on record.
type InvitationSummary struct {
	ID string `json:"invitation_id"`
	// State is "open", "used_up", "expired" or "revoked".
	State     string    `json:"state"`
	UseCount  uint32    `json:"use_count"`
	MaxUses   uint32    `json:"max_uses"`
	CreatedAt time.Time `json:"created_at"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	PeerName  string    `json:"name,omitempty"`
	Label     string    `json:"label,omitempty"`
	CreatedBy string    `json:"created_by,omitempty"`
}

// InvitationList is the body of GET /v1/invitations.
type InvitationList struct {
	Invitations []InvitationSummary `json:"invitations"`
}

// CreateInvitations needs a credential with the role invite. An attempt whose response is lost leaves invitations on record
// that nobody can use.
func (c *Client) CreateInvitations(ctx context.Context, request InvitationRequest) (created NewInvitations, err error) {
	prepare, err := makeJSONBody(request)
	if err == nil {
		err = c.retry(ctx, func(attempt *attempt) error {
			return attempt.exchangeJSON(http.MethodPost, invitationsPath, &created, prepare)
		})
	}
	return created, err
}

// ListInvitations returns the invitations on record, the oldest first. It needs a credential with the role invite.
func (c *Client) ListInvitations(ctx context.Context) ([]InvitationSummary, error) {
	var list InvitationList
	err := c.getJSON(ctx, invitationsPath, &list)
	return list.Invitations, err
}
