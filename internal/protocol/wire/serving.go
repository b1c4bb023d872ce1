package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// GetPeerService asks a gateway whether a peer has recently returned an authentic chunk for one of its clients.
var GetPeerService = link.Method[PeerServiceRequest, PeerServiceResponse]{ID: 350, Name: "GetPeerService"}
