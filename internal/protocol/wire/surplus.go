package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// DropSurplusHolder is served by gateways. Those of the first five releases answer link.CodeInvalid.
var DropSurplusHolder = link.Method[DropSurplusHolderRequest, Empty]{ID: 870, Name: "DropSurplusHolder"}
