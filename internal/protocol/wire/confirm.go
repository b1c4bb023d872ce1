package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// Methods that a gateway serves to other gateways.
var (
	ConfirmDelete  = link.Method[ConfirmDeleteRequest, Empty]{ID: 56, Name: "ConfirmDelete"}
	FindTombstones = link.Method[FindTombstonesRequest, FindTombstonesResponse]{ID: 381, Name: "FindTombstones"}
)

// GetConfirmedDirectory returns the directory whose credentials a gateway enforces. It fails with CodeUnavailable unless the
// gateway has registered since its start.
var GetConfirmedDirectory = link.Method[Empty, Directory]{ID: 61, Name: "GetConfirmedDirectory"}
