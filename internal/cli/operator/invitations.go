package operator

import (
	"context"

	"github.com/selwyn-commons/holdfast/internal/cluster/invitations"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// CreateInvitations is invitations.Create for this cluster.
func (s *Session) CreateInvitations(ctx context.Context, options invitations.Options) ([]invitations.Issued, error) {
	return invitations.Create(ctx, s.Authority, s.getLeader(wire.RootGroup), options)
}

// ListInvitations is invitations.List for this cluster.
func (s *Session) ListInvitations(ctx context.Context) ([]invitations.Summary, error) {
	if _, err := s.GetDirectory(ctx); err != nil {
		return nil, err
	}
	return invitations.List(ctx, s.getLeader(wire.RootGroup))
}
