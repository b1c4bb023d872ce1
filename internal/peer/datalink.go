package peer

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxDataLinks bounds the connections that the household's router must track, dials in progress included.
	maxDataLinks = 256
	// minEvictionIdleTime keeps a new data link from replacing one that is in use.
	minEvictionIdleTime = 5 * time.Second
	// dataLinkIdleTimeout releases a link whose gateway vanished. A running gateway closes the link earlier.
	dataLinkIdleTimeout = wire.DataLinkIdleTimeout + time.Minute
)

// dataLink is a connection that a gateway has requested. It has no heartbeats, and is never redialed.
type dataLink struct {
	address string
	id      uint64
	cancel  context.CancelFunc
	// dialDone is closed once conn or err is set. dataLinkSet.mutex guards conn.
	dialDone chan struct{}
	conn     *link.Conn
	err      error
}

// dataLinkSet holds a peer's data links. It is safe for concurrent use.
type dataLinkSet struct {
	daemon *daemon
	// ctx closes every link when it ends.
	ctx   context.Context
	tasks sync.WaitGroup
	mutex sync.Mutex
	links map[uint64]*dataLink
}

func newDataLinkSet(ctx context.Context, d *daemon) *dataLinkSet {
	return &dataLinkSet{daemon: d, ctx: ctx, links: map[uint64]*dataLink{}}
}

// handleDial serves DialGateway. The dial outlives the request, which may have a duplicate on the other home link.
func (s *dataLinkSet) handleDial(ctx context.Context, request *wire.DialGatewayRequest) (*wire.Empty, error) {
	if !s.daemon.enrollment.Load().isRegisteredGateway(request.GatewayAddress) {
		return nil, link.Errorf(link.CodeDenied, "gateway_address is %.100q; expected a registered gateway", request.GatewayAddress)
	}
	l, err := s.getOrStartLink(request)
	if err != nil {
		return nil, err
	}
	select {
	case <-l.dialDone:
		return nil, l.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *dataLinkSet) getOrStartLink(request *wire.DialGatewayRequest) (*dataLink, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.ctx.Err(); err != nil {
		return nil, err
	}
	if existing := s.links[request.LinkId]; existing != nil {
		return existing, nil
	}
	if len(s.links) >= maxDataLinks && !s.evictIdleLink() {
		return nil, link.Errorf(link.CodeOverloaded, "all %d data links are in use", maxDataLinks)
	}
	ctx, cancel := context.WithCancel(s.ctx)
	l := &dataLink{address: request.GatewayAddress, id: request.LinkId, cancel: cancel, dialDone: make(chan struct{})}
	s.links[l.id] = l
	s.tasks.Go(func() {
		conn, err := s.dialLink(ctx, l)
		s.finishDial(l, conn, err)
		if err == nil {
			s.tasks.Go(func() { s.closeWhenIdle(ctx, l) }) // The handshake has grown this goroutine's stack.
		}
	})
	return l, nil
}

// evictIdleLink closes the least recently used link, unless all are in use. It requires s.mutex.
func (s *dataLinkSet) evictIdleLink() bool {
	var oldest *dataLink
	maxIdleTime := minEvictionIdleTime
	for _, l := range s.links {
		if l.conn != nil && l.conn.GetIdleTime() >= maxIdleTime {
			oldest, maxIdleTime = l, l.conn.GetIdleTime()
		}
	}
	if oldest != nil {
		s.removeLink(oldest)
	}
	return oldest != nil
}

// removeLink requires s.mutex.
func (s *dataLinkSet) removeLink(l *dataLink) {
	l.cancel()
	if s.links[l.id] == l {
		delete(s.links, l.id)
	}
}

func (s *dataLinkSet) dialLink(ctx context.Context, l *dataLink) (*link.Conn, error) {
	d := s.daemon
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := d.dialLink(ctx, l.address, d.newMux())
	if err != nil {
		return nil, err
	}
	if _, err := wire.OpenDataLink.Call(ctx, conn, &wire.OpenDataLinkRequest{LinkId: l.id, BootId: d.bootID}); err != nil {
		_ = conn.Close()
		// The gateway's own code could be mistaken for this peer's rejection of DialGateway.
		return nil, link.Errorf(link.CodeUnavailable, "open a data link to %s: %w", l.address, err)
	}
	return conn, nil
}

// finishDial publishes the result. A gateway admits a link only when it has none, so its earlier links are dead.
func (s *dataLinkSet) finishDial(l *dataLink, conn *link.Conn, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer close(l.dialDone)
	if l.conn, l.err = conn, err; err != nil {
		s.removeLink(l)
		return
	}
	for _, other := range s.links {
		if other != l && other.address == l.address && other.conn != nil {
			s.removeLink(other)
		}
	}
}

func (s *dataLinkSet) closeWhenIdle(ctx context.Context, l *dataLink) {
	for ctx.Err() == nil && l.conn.Err() == nil && l.conn.GetIdleTime() < dataLinkIdleTimeout {
		select {
		case <-ctx.Done():
		case <-l.conn.Done():
		case <-time.After(dataLinkIdleTimeout - l.conn.GetIdleTime()):
		}
	}
	_ = l.conn.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeLink(l)
}

// closeLinks closes the current links. Once s.ctx has ended, no further link starts after it returns.
func (s *dataLinkSet) closeLinks() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, l := range s.links {
		s.removeLink(l)
	}
}

// dialWithoutKeepalive is dialGateway without TCP keepalives. Home links have heartbeats, and idle data links are silent.
func dialWithoutKeepalive(ctx context.Context, address string) (net.Conn, error) {
	socket, err := dialGateway(ctx, address)
	if tcp, ok := socket.(*net.TCPConn); ok {
		_ = tcp.SetKeepAlive(false) // A failure costs only idle packets.
	}
	return socket, err
}
