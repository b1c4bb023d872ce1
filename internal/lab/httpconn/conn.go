// Package httpconn is the HTTP/1.1 client connection of the open-loop load generator.
//
// An exchange runs on its caller's goroutine, without the two extra goroutines per connection and the unreported retries
// of http.Transport. The caller serializes requests. A Conn is not safe for concurrent use.
package httpconn

import (
	"bufio"
	"io"
	"net"
)

const readBufferBytes = 32 << 10

// Conn carries one exchange at a time. A request with a body is written to the embedded net.Conn.
type Conn struct {
	net.Conn
	socket   socket
	reader   *bufio.Reader
	response Response
}

// New wraps conn, from which the caller must no longer read.
func New(conn net.Conn) *Conn {
	socket := newSocket(conn)
	return &Conn{Conn: conn, socket: socket, reader: bufio.NewReaderSize(socket, readBufferBytes)}
}

// SendRequest sends a request that has no body. It may defer the write, and its error, until ReadResponse, so request
// must not change before that returns.
func (c *Conn) SendRequest(request []byte) error {
	if c.reader.Buffered() == 0 {
		return c.socket.sendBeforeRead(request)
	}
	_, err := c.Write(request)
	return err
}

// ReadResponse returns the next response, which is valid until the next call. The connection is reusable after the
// body has been read to its end, unless ShouldClose is set.
func (c *Conn) ReadResponse() (*Response, error) {
	if err := c.response.readHead(c.reader); err != nil {
		return nil, err
	}
	return &c.response, nil
}

// socket reads responses. sendBeforeRead may delay a request until the next Read, which then reports its failure.
type socket interface {
	io.Reader
	sendBeforeRead(request []byte) error
}

type plainSocket struct{ net.Conn }

func (s plainSocket) sendBeforeRead(request []byte) error {
	_, err := s.Write(request)
	return err
}
