package throughput

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	requestTimeout  = 30 * time.Second
	readBufferBytes = 128 << 10
	// maxReplyBytes bounds every response body that is not file content.
	maxReplyBytes = 1 << 20
	// A longer request body is written while the response is awaited, because a refusal can precede its end.
	maxInlineBodyBytes = 64 << 10
	// These are Chromium's HTTP/2 settings.
	browserFrameBytes        = 16 << 10
	browserStreamWindowBytes = 6 << 20
)

var (
	errWrongBody = errors.New("response body differs from the uploaded content")
	// errRefused stands for status 503, and errUnexpectedStatus for the other errors.
	errRefused          = errors.New("request refused")
	errUnexpectedStatus = errors.New("unexpected status")
)

// readBuffers keeps the memory of thousands of clients small.
var readBuffers = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}

// request is a serialized request header with its destination.
type request struct {
	address string
	header  []byte
	// source is sent in place of header over HTTP/2.
	source *http.Request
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
	return request{address: source.URL.Host, header: header.Bytes(), source: source}
}

// client has one HTTP/1.1 connection per address and sends one request at a time, on its caller's goroutine.
// It does not use httpconn, with which the gateway's CPU time per read measures 7% higher; see journal/load-generator.md.
type client struct {
	connections map[string]*connection
	// tlsConfig is nil for plain HTTP.
	tlsConfig *tls.Config
	// http2, if not nil, sends the reads of files.
	http2 *http.Transport
}

type connection struct {
	net.Conn
	reader *bufio.Reader
}

func (s *system) newClient() *client {
	c := &client{connections: map[string]*connection{}, tlsConfig: s.clientTLS}
	if s.protocol == protocolHTTP2 {
		c.http2 = &http.Transport{TLSClientConfig: s.clientTLS.Clone(), Protocols: new(http.Protocols), DisableCompression: true, HTTP2: &http.HTTP2Config{
			MaxReadFrameSize: browserFrameBytes, MaxReceiveBufferPerStream: browserStreamWindowBytes,
		}}
		c.http2.Protocols.SetHTTP2(true)
	}
	return c
}

func (c *client) closeConnections() {
	if c.http2 != nil {
		c.http2.CloseIdleConnections()
	}
	for address, conn := range c.connections {
		_ = conn.Close()
		delete(c.connections, address)
	}
}

// sendRequest passes the body of a 2xx response to consume, which must read all of it.
func (c *client) sendRequest(r request, body []byte, consume func(io.Reader) error) (err error) {
	conn := c.connections[r.address]
	if conn == nil {
		socket, err := net.DialTimeout("tcp", r.address, requestTimeout)
		if err != nil {
			return err
		}
		if c.tlsConfig != nil {
			socket = tls.Client(socket, c.tlsConfig)
		}
		conn = &connection{Conn: socket, reader: bufio.NewReaderSize(socket, 32<<10)}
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
	output := net.Buffers{r.header, body}
	if len(body) > maxInlineBodyBytes {
		// The write ends with the connection, and its failure fails the read too.
		go func(output net.Buffers) { _, _ = output.WriteTo(conn.Conn) }(output)
	} else if _, err := output.WriteTo(conn.Conn); err != nil {
		return err
	}
	response, err := http.ReadResponse(conn.reader, nil) //nolint:bodyclose // The connection owns the body.
	if err != nil {
		return err
	}
	err = consumeResponse(r, response, consume)
	isReusable = (err == nil || errors.Is(err, errRefused) && len(body) <= maxInlineBodyBytes) && !response.Close
	return err
}

// sendRead is sendRequest for the read of a file.
func (c *client) sendRead(r request, consume func(io.Reader) error) error {
	if c.http2 == nil {
		return c.sendRequest(r, nil, consume)
	}
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	response, err := c.http2.RoundTrip(r.source.WithContext(ctx))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return consumeResponse(r, response, consume)
}

func consumeResponse(r request, response *http.Response, consume func(io.Reader) error) error {
	if response.StatusCode/100 != 2 {
		text, _ := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes)) // The status is the error.
		cause := errUnexpectedStatus
		if response.StatusCode == http.StatusServiceUnavailable {
			cause = errRefused
		}
		return fmt.Errorf("%w: %s answered %s: %.300s", cause, r.address, response.Status, text)
	}
	return consume(response.Body)
}

// fetchReply returns the body of a response that is not file content.
func (c *client) fetchReply(r request, body []byte) (reply []byte, err error) {
	err = c.sendRequest(r, body, func(source io.Reader) error {
		reply, err = io.ReadAll(http.MaxBytesReader(nil, io.NopCloser(source), maxReplyBytes))
		return err
	})
	return reply, err
}

// checkRead returns errWrongBody unless the response to r is exactly expected.
func (c *client) checkRead(r request, expected []byte) error {
	return c.sendRead(r, func(source io.Reader) error {
		buffer := readBuffers.Get().(*[readBufferBytes]byte)
		defer readBuffers.Put(buffer)
		for {
			length, err := source.Read(buffer[:])
			if !bytes.HasPrefix(expected, buffer[:length]) {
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
