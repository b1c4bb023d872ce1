package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// ListSeenPeers is served by gateways. It returns a page of the peers that have ever connected to one.
var ListSeenPeers = link.Method[ListSeenPeersRequest, ListSeenPeersResponse]{ID: 176, Name: "ListSeenPeers"}
