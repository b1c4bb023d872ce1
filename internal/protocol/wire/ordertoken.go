package wire

import "time"

// OrderTokenLifetime is how long a peer accepts a removal order with a DamagedCopiesResponse.OrderToken.
const OrderTokenLifetime = 20 * time.Second
