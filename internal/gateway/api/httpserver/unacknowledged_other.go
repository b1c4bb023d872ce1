//go:build !linux

package httpserver

import "net"

// countUnacknowledgedBytes returns 0, which leaves the send queue to the kernel.
func countUnacknowledgedBytes(*net.TCPConn) int { return 0 }
