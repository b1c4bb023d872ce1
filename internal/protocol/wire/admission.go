package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// ClaimIdentity is served by a gateway.
var ClaimIdentity = link.Method[ClaimIdentityRequest, Empty]{ID: 187, Name: "ClaimIdentity"}
