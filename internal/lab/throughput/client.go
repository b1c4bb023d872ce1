package throughput

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/httpconn"
)

const (
	requestTimeout  = 30 * time.Second
	readBufferBytes = 128 << 10
)

var errWrongBody = errors.New("response body differs from the uploaded content")

// request is a serialized request header with its destination.
type request struct {
	address string
	header  []byte
}

// serializeRequest formats source's header for a body of bodySize bytes.
func serializeRequest(source *http.Request, bodySize int) request {
	var header bytes.Buffer
	fmt.Fprintf(&header, "%s %s HTTP/1.1\r\nHost: %s\r\n", source.Method, source.URL.RequestURI(), source.URL.Host)
	if source.Method == http.MethodPut {
		fmt.Fprintf(&header, "Content-Length: %d\r\n", bodySize)
	}
	_ = source.Header.Write(&header) // A bytes.Buffer never returns a write error.
	header.WriteString("\r\n")
	return request{address: source.URL.Host, header: header.Bytes()}
}

// client has one HTTP/1.1 connection per address and sends one request at a time, on its caller's goroutine.
type client struct {
	connections map[string]*httpconn.Conn
	buffer      []byte
}

func newClient() *client {
	return &client{connections: map[string]*httpconn.Conn{}, buffer: make([]byte, readBufferBytes)}
}

func (c *client) closeConnections() {
	for address, conn := range c.connections {
		_ = conn.Close()
		delete(c.connections, address)
	}
}

// sendRequest passes a 2xx response to consume, which must read its whole body.
func (c *client) sendRequest(r request, body []byte, consume func(*httpconn.Response) error) (err error) {
	conn := c.connections[r.address]
	if conn == nil {
		socket, err := net.DialTimeout("tcp", r.address, requestTimeout)
		if err != nil {
			return err
		}
		conn = httpconn.New(socket)
		c.connections[r.address] = conn
	}
	isReusable := false
	defer func() {
		if !isReusable {
			_ = conn.Close()
			delete(c.connections, r.address)
		}
	}()
	if err := conn.SetDeadline(time.Now().Add(requestTimeout)); err != nil {
		return err
	}
	if len(body) == 0 {
		err = conn.SendRequest(r.header)
	} else {
		_, err = (&net.Buffers{r.header, body}).WriteTo(conn.Conn)
	}
	if err != nil {
		return err
	}
	response, err := conn.ReadResponse()
	if err != nil {
		return err
	}
	if response.StatusCode/100 != 2 {
		text, _ := io.ReadAll(io.LimitReader(response.Body, 300)) // The status is the error.
		return fmt.Errorf("%s answered status %d: %s", r.address, response.StatusCode, text)
	}
	err = consume(response)
	isReusable = err == nil && !response.ShouldClose
	return err
}

// fetchReply returns the body of a response that is not file content.
func (c *client) fetchReply(r request, body []byte) (reply []byte, err error) {
	err = c.sendRequest(r, body, func(response *httpconn.Response) error {
		reply, err = response.ReadSmallBody()
		return err
	})
	return reply, err
}

// checkRead returns errWrongBody unless the response to r is exactly expected.
func (c *client) checkRead(r request, expected []byte) error {
	return c.sendRequest(r, nil, func(response *httpconn.Response) error {
		for {
			length, err := response.Body.Read(c.buffer)
			if !bytes.HasPrefix(expected, c.buffer[:length]) {
				return errWrongBody
			}
			expected = expected[length:]
			switch {
			case errors.Is(err, io.EOF) && len(expected) > 0:
				return errWrongBody
			case errors.Is(err, io.EOF):
				return nil
			case err != nil:
				return err
			}
		}
	})
}
