//go:build !linux

package httpconn

import "net"

func newSocket(conn net.Conn) socket { return plainSocket{conn} }
