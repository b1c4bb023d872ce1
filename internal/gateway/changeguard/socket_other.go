//go:build !linux

package changeguard

import (
	"net"
	"time"
)

// inspectSocket leaves the check to the request's context, because only Linux has POLLRDHUP.
func inspectSocket(net.Conn) socketState { return socketState{} }

func sendAcknowledgement(net.Conn) {}

func setKeepaliveInterval(net.Conn, time.Duration) (restore func()) { return func() {} }
