package coordinator

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const invitationPageRows = 20_000

func (c *coordinator) registerInvitationMethods(mux *link.Mux) {
	wire.RecordInvitations.Handle(mux, func(ctx context.Context, request *wire.RecordInvitationsRequest) (*wire.Empty, error) {
		return &wire.Empty{}, c.proposeAtCurrentVersion(ctx, &catalogpb.RootCommand{Command: &catalogpb.RootCommand_RecordInvitations{RecordInvitations: request}})
	})
	wire.UseInvitation.Handle(mux, func(ctx context.Context, request *wire.UseInvitationRequest) (*wire.Empty, error) {
		return &wire.Empty{}, c.proposeAtCurrentVersion(ctx, &catalogpb.RootCommand{Command: &catalogpb.RootCommand_UseInvitation{UseInvitation: request}})
	})
	wire.ListInvitations.Handle(mux, func(ctx context.Context, request *wire.ListInvitationsRequest) (page *wire.ListInvitationsResponse, err error) {
		err = c.viewCurrentRoot(ctx, func(reader pebble.Reader) (err error) {
			page, err = catalog.ReadInvitationPage(reader, request.AfterId, invitationPageRows)
			return err
		})
		return page, err
	})
}

// proposeAtCurrentVersion commits a root command that would stop a coordinator of an earlier release, so it waits for the upgrade.
func (c *coordinator) proposeAtCurrentVersion(ctx context.Context, command *catalogpb.RootCommand) error {
	directory, err := c.readCurrentDirectory(ctx)
	if err != nil {
		return err
	}
	if !directory.HasCatalogVersion(wire.MinCatalogVersion) {
		return link.Errorf(link.CodeUnavailable, "the catalog has version %d; its upgrade to version %d has not finished", directory.GetCatalogVersion(), wire.MinCatalogVersion)
	}
	return c.proposeToRoot(ctx, command)
}

// viewCurrentRoot is a linearizable read of the root group's tables. It returns CodeNotLeader on another coordinator.
func (c *coordinator) viewCurrentRoot(ctx context.Context, read func(pebble.Reader) error) error {
	group, err := c.findGroup(wire.RootGroup)
	if err == nil {
		err = group.ConfirmLeadership(ctx)
	}
	if err != nil {
		return err
	}
	return group.View(read)
}
