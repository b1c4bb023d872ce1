package presence

import (
	"errors"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// unsentError ends a call of which no attempt was sent to the peer.
type unsentError struct{ error }

func (e unsentError) Unwrap() error { return e.error }

// IsUnsent reports whether err, the result of one call on View.Route, proves that the peer never receives the request.
func IsUnsent(err error) bool {
	_, ok := errors.AsType[unsentError](err)
	return ok
}

// NewNoSessionError returns a gateway's answer to a request that it did not forward. The message is part of the
// protocol: nothing else tells this answer from that for a link that broke during the call.
func NewNoSessionError(peerID uint64, gatewayAddress string) error {
	return link.Errorf(link.CodeUnavailable, "peer %016x has no link to gateway %s", peerID, gatewayAddress)
}

// isAttemptUnsent reports whether err proves that the route's relay did not receive the request, or did not forward it.
func (m *RouteMonitor) isAttemptUnsent(err error) bool {
	if err == nil || m.relay == nil {
		return false
	}
	return link.IsNoConnectionError(err) || err.Error() == NewNoSessionError(m.peerID, m.relay.address).Error()
}
