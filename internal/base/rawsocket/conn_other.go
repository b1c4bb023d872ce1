//go:build !linux

package rawsocket

import "net"

// Wrap returns socket, because only Linux has raw system calls.
func Wrap(socket net.Conn) net.Conn { return socket }
