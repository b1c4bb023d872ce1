package wire

import "github.com/selwyn-commons/holdfast/internal/link"

// ReadSegment is served by gateways, for other gateways.
var ReadSegment = link.Method[ReadSegmentRequest, Empty]{ID: 55, Name: "ReadSegment"}
