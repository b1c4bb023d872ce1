//go:build !linux && !darwin

package link

import "net"

// configureSocket uses only the methods of socket.
func configureSocket(socket net.Conn) (chunkReader, nonblockingWriter) {
	return configurePlainSocket(socket)
}
