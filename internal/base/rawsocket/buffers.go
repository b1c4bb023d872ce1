package rawsocket

import (
	"io"
	"net"
)

// WriteBuffers is buffers.WriteTo(output). It makes one system call for several buffers also for a result of Wrap.
func WriteBuffers(output io.Writer, buffers *net.Buffers) (err error) {
	if conn, ok := output.(interface {
		writeVector(net.Buffers) (int, error)
	}); ok {
		_, err = conn.writeVector(*buffers)
	} else {
		_, err = buffers.WriteTo(output)
	}
	return err
}
