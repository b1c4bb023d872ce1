package wire

import (
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// Methods with which a group's leader keeps its log position on a peer.
var (
	ReadPosition  = link.Method[PeerPosition, PeerPosition]{ID: 146, Name: "ReadPosition"}
	StorePosition = link.Method[PeerPosition, Empty]{ID: 147, Name: "StorePosition"}
)

// Methods that a gateway serves to operators' commands.
var (
	// GetStoredDirectory returns the gateway's directory even if it may be old.
	GetStoredDirectory = link.Method[Empty, Directory]{ID: 145, Name: "GetStoredDirectory"}
)
