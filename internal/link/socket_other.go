//go:build !linux && !darwin

package link

import (
	"io"
	"net"
)

// configureSocket returns the socket itself, so TLS reads about one record per system call.
func configureSocket(socket net.Conn) (io.Reader, io.Writer) { return socket, socket }
