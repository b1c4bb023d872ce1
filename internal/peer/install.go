package peer

import (
	"context"
	"fmt"

	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// prepareService leaves a directory from which a peer can start without invitation, which may be nil for an enrolled one.
func (d *daemon) prepareService(ctx context.Context, invitationText string, invitation *identity.Invitation) error {
	if isNeeded, err := d.needsEnrollment(ctx, invitation); err != nil {
		return err
	} else if isNeeded {
		if err := d.enroll(ctx, invitationText, invitation); err != nil {
			return err
		}
	}
	return d.getSpec().ValidateLabels()
}

// needsEnrollment reports whether the directory has no identity, or a refused one that a new invitation can replace.
func (d *daemon) needsEnrollment(ctx context.Context, invitation *identity.Invitation) (isNeeded bool, err error) {
	stored := d.enrollment.Load()
	if stored == nil || invitation == nil || invitation.ID == stored.principal.InvitationID {
		return stored == nil, nil
	}
	for _, address := range invitation.GatewayAddresses {
		renewed := *stored
		if err = renewed.enrollAt(ctx, address, ""); err == nil || link.GetCode(err) == link.CodeDenied {
			return err != nil, nil
		}
	}
	return false, fmt.Errorf("ask gateways %v whether the stored identity is valid: %w", invitation.GatewayAddresses, err)
}
