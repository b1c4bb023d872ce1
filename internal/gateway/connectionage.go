package gateway

import "time"

// A holder whose connection is at least longConnectionAge old costs longConnectionCost times as much. Such peers are
// the stable ones, which hold the most data and are needed at night; see journal/policy.md.
const (
	longConnectionAge  = 24 * time.Hour
	longConnectionCost = 2
)

// connectionAge measures how long a gateway has seen a peer on one connection.
type connectionAge struct {
	connectionID uint64
	firstSeenAt  time.Time
}

// observeConnection records the peer's current connection, and returns the factor on the cost of a fetch from it.
func (a *connectionAge) observeConnection(connectionID uint64, now time.Time) float64 {
	if connectionID != a.connectionID || a.firstSeenAt.IsZero() {
		*a = connectionAge{connectionID: connectionID, firstSeenAt: now}
	}
	if now.Sub(a.firstSeenAt) >= longConnectionAge {
		return longConnectionCost
	}
	return 1
}
