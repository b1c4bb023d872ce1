package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// Methods for invitations, which the root group's leader serves.
var (
	RecordInvitations = link.Method[RecordInvitationsRequest, Empty]{ID: 580, Name: "RecordInvitations"}
	UseInvitation     = link.Method[UseInvitationRequest, Empty]{ID: 581, Name: "UseInvitation"}
	ListInvitations   = link.Method[ListInvitationsRequest, ListInvitationsResponse]{ID: 582, Name: "ListInvitations"}
)
