//go:build !linux

package httpserver

import "net"

// countUnacknowledgedBytes returns 0, which leaves the send queue to the kernel.
func countUnacknowledgedBytes(net.Conn) int { return 0 }

// countUnreadBytes returns 0, so a connection with an unread request counts as idle.
func countUnreadBytes(net.Conn) int { return 0 }
