package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// Methods that a shard's leader serves to holdfast recover.
var (
	// IgnoreExpiredPeers ends a recovery's wait for the peers that are expired now.
	IgnoreExpiredPeers = link.Method[ShardRequest, Empty]{ID: 174, Name: "IgnoreExpiredPeers"}
)

// ListSeenPeers is served by gateways. It returns a page of the peers that have ever connected to one.
var ListSeenPeers = link.Method[ListSeenPeersRequest, ListSeenPeersResponse]{ID: 176, Name: "ListSeenPeers"}
