package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// Methods that show the effect of a revocation: one on a gateway, and one on a shard's leader.
var (
	ListInvitedPeers    = link.Method[InvitedPeersRequest, InvitedPeersResponse]{ID: 58, Name: "ListInvitedPeers"}
	CountDependentFiles = link.Method[DependentFilesRequest, DependentFilesResponse]{ID: 139, Name: "CountDependentFiles"}
)

// ListDamagedCopies is served by a peer, except one of release 1.
var ListDamagedCopies = link.Method[DamagedCopiesRequest, DamagedCopiesResponse]{ID: 149, Name: "ListDamagedCopies"}
