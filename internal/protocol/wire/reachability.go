package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// GetReachability is served by a gateway to servers and peers. A peer serves it by calling the gateway that the request
// names. Peers of the first three releases answer CodeInvalid.
var GetReachability = link.Method[ReachabilityRequest, ReachabilityResponse]{ID: 530, Name: "GetReachability"}
