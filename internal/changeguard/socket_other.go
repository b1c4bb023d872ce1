//go:build !linux

package changeguard

import "net"

// isClosedByPeer leaves the check to the request's context, because only Linux has POLLRDHUP.
func isClosedByPeer(net.Conn) bool { return false }
