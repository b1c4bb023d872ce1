package load

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/url"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/httpconn"
)

const (
	// maxIdleTime is below common server idle timeouts, so that a pooled connection is not closed during reuse.
	maxIdleTime = 20 * time.Second
	// dialTimeout leaves time for the retry on another gateway.
	dialTimeout = 2 * time.Second
)

// gatewayPool keeps HTTP/1.1 connections to one gateway. The callers bound the connection count.
type gatewayPool struct {
	address string
	useTLS  bool
	// headerText is the end of the request line and the headers common to all requests.
	headerText    string
	inFlightCount atomic.Int64
	// maxIdleCount, unless zero, bounds idle. A burst at one gateway would otherwise keep the descriptors that the next needs.
	maxIdleCount int

	mutex sync.Mutex
	// idle is ordered by idleSince.
	idle []*connection
}

type connection struct {
	*httpconn.Conn
	requestBuffer []byte
	idleSince     time.Time
}

// request is one HTTP exchange. handleResponse returns nil only after it has consumed the body.
type request struct {
	method, path   string
	bodySize       int64
	writeBody      func(io.Writer) error
	handleResponse func(*httpconn.Response) error
}

func newGatewayPool(baseURL, token string) (*gatewayPool, error) {
	parsed, err := url.Parse(baseURL)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") || strings.Trim(parsed.Path, "/") != "" {
		return nil, fmt.Errorf("gateway URL is %q; expected http://HOST:PORT or https://HOST:PORT", baseURL)
	}
	if strings.ContainsAny(token, "\r\n") {
		return nil, fmt.Errorf("token for gateway %s contains a line break", baseURL)
	}
	pool := &gatewayPool{address: parsed.Host, useTLS: parsed.Scheme == "https", headerText: " HTTP/1.1\r\nHost: " + parsed.Host + "\r\n"}
	if parsed.Port() == "" {
		pool.address = net.JoinHostPort(parsed.Hostname(), parsed.Scheme)
	}
	if token != "" {
		pool.headerText += "Authorization: Bearer " + token + "\r\n"
	}
	return pool, nil
}

func (p *gatewayPool) acquireConnection(deadline time.Time) (*connection, error) {
	p.mutex.Lock()
	var conn *connection
	if last := len(p.idle) - 1; last >= 0 {
		conn, p.idle = p.idle[last], p.idle[:last]
	}
	p.mutex.Unlock()
	if conn != nil {
		if time.Since(conn.idleSince) < maxIdleTime {
			return conn, nil
		}
		_ = conn.Close()
		p.closeIdleConnections()
	}
	return p.dialConnection(deadline)
}

func (p *gatewayPool) dialConnection(deadline time.Time) (*connection, error) {
	dialer := &net.Dialer{Timeout: dialTimeout, Deadline: deadline}
	dial := dialer.DialContext
	if p.useTLS {
		dial = (&tls.Dialer{NetDialer: dialer}).DialContext
	}
	conn, err := dial(context.Background(), "tcp", p.address)
	if err != nil {
		return nil, err
	}
	return &connection{Conn: httpconn.New(conn)}, nil
}

func (p *gatewayPool) closeIdleConnections() { p.closeConnectionsIdleSince(time.Now()) }

// closeConnectionsIdleSince keeps the connections that have completed an exchange after limit.
func (p *gatewayPool) closeConnectionsIdleSince(limit time.Time) {
	p.mutex.Lock()
	count := sort.Search(len(p.idle), func(index int) bool { return p.idle[index].idleSince.After(limit) })
	idle := p.idle[:count]
	p.idle = p.idle[count:]
	p.mutex.Unlock()
	for _, conn := range idle {
		_ = conn.Close()
	}
}

// sendRequest returns a transport error or the error of r.handleResponse.
func (p *gatewayPool) sendRequest(r *request, deadline time.Time) error {
	p.inFlightCount.Add(1)
	defer p.inFlightCount.Add(-1)
	conn, err := p.acquireConnection(deadline)
	if err != nil {
		return err
	}
	return p.sendOnConnection(conn, r, deadline)
}

// sendOnConnection returns conn to the pool, or closes it.
func (p *gatewayPool) sendOnConnection(conn *connection, r *request, deadline time.Time) error {
	reusable, err := p.runExchange(conn, r, deadline)
	if !reusable {
		_ = conn.Close()
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	conn.idleSince = time.Now()
	if p.maxIdleCount > 0 && len(p.idle) >= p.maxIdleCount {
		_ = conn.Close()
	} else {
		p.idle = append(p.idle, conn)
	}
	return nil
}

func (p *gatewayPool) runExchange(conn *connection, r *request, deadline time.Time) (reusable bool, err error) {
	if err := conn.SetDeadline(deadline); err != nil {
		return false, err
	}
	text := append(append(conn.requestBuffer[:0], r.method...), ' ')
	text = append(append(text, r.path...), p.headerText...)
	if r.writeBody != nil {
		text = append(strconv.AppendInt(append(text, "Content-Length: "...), r.bodySize, 10), "\r\n"...)
	}
	conn.requestBuffer = append(text, "\r\n"...)
	var writeErr error
	if r.writeBody == nil {
		err = conn.SendRequest(conn.requestBuffer)
	} else if _, err = conn.Write(conn.requestBuffer); err == nil && r.writeBody != nil {
		// A gateway may refuse an upload before it has read the body, so a response can follow a write error.
		writeErr = r.writeBody(conn.Conn)
	}
	if err != nil {
		return false, err
	}
	response, err := conn.ReadResponse()
	if err == nil {
		err = r.handleResponse(response)
	}
	return err == nil && writeErr == nil && !response.ShouldClose, err
}
