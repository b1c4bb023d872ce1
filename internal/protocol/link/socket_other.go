//go:build !linux && !darwin

package link

import "net"

// configureSocket returns the socket itself, so TLS reads about one record per system call.
func configureSocket(socket net.Conn) (bufferedReader, nonblockingWriter) {
	return plainSocket{socket}, plainSocket{socket}
}
