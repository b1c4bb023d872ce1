//go:build !linux

package load

import "net"

func newSocket(conn net.Conn) socket { return plainSocket{conn} }
