package wire

import "time"

// FencingTokenLifetime is how long a peer accepts a removal request with a DamagedCopiesResponse.FencingToken.
const FencingTokenLifetime = 20 * time.Second
