package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// Methods that a gateway serves to other gateways.
var (
	ConfirmDelete  = link.Method[ConfirmDeleteRequest, Empty]{ID: 56, Name: "ConfirmDelete"}
	ListTombstones = link.Method[ListTombstonesRequest, ListTombstonesResponse]{ID: 57, Name: "ListTombstones"}
)

// GetConfirmedDirectory is served by gateways and coordinators. It fails with CodeUnavailable until the server's own
// directory has been confirmed since its start.
var GetConfirmedDirectory = link.Method[Empty, Directory]{ID: 61, Name: "GetConfirmedDirectory"}
