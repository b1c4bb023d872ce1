package peer

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// connectTimeout covers the dial, and again the handshake and Hello. A home link gets two reconnect spreads more for those, so that
// it does not abandon the work of an overloaded gateway.
const connectTimeout = 10 * time.Second

// session is one attempt to connect to a gateway, and the link that results.
type session struct {
	daemon    *daemon
	dataLinks *dataLinkSet
	address   string
	startTime time.Time
	cancel    context.CancelFunc
	// changed is signalled after any of the following fields changes.
	changed chan struct{}

	// isAccepted is set once the TCP connection exists, and isLinked once the gateway has answered Hello.
	isAccepted, isLinked atomic.Bool
	// isStalled is true while a repeated Hello has had no byte in return for the timeout of probeLink.
	isStalled         atomic.Bool
	heartbeatInterval atomic.Int64
	gatewayAddresses  atomic.Pointer[gatewayList] // as last reported by this gateway
	result            atomic.Pointer[error]       // set when the session has ended
}

// gatewayList has the fields of wire.HelloResponse.
type gatewayList struct{ listed, ordered []string }

func (s *session) run(ctx context.Context) error {
	d := s.daemon
	dialCtx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	// The socket comes first, so that a refused dial costs little.
	socket, err := d.dialSocket(dialCtx, s.address)
	if err != nil {
		return fmt.Errorf("connect to %s: %w", s.address, err)
	}
	s.isAccepted.Store(true)
	connectCtx, cancel := context.WithTimeout(ctx, connectTimeout+2*time.Duration(d.reconnectSpread.Load()))
	defer cancel()
	idleTimer := time.NewTimer(0)
	defer idleTimer.Stop()
	mux, initialInterval := d.newMux(), s.heartbeatInterval.Load()
	wire.DialGateway.Handle(mux, s.dataLinks.handleDial)
	wire.GetReachability.Handle(mux, d.forwardReachabilityRequest)
	wire.OfferUpdate.Handle(mux, d.handleOffer)
	wire.Ping.HandleInline(mux, func(request *wire.PingRequest) (*wire.PeerHealth, []byte, error) {
		s.applySettings(gatewayList{request.GatewayAddresses, request.OrderedGatewayAddresses}, request.HeartbeatIntervalMs)
		if request.HeartbeatIntervalMs > 0 {
			d.reconnectSpread.Store(min(max(request.ReconnectSpreadMs, 0), maxReconnectSpread.Milliseconds()) * int64(time.Millisecond))
		}
		d.contact.noteHeartbeat(s.getSilenceTimeout())
		idleTimer.Reset(s.getSilenceTimeout() / 2) // A healthy link then wakes the process only for pings.
		return d.getHealth(), nil, nil
	})
	conn, err := d.openLink(connectCtx, s.address, socket, mux)
	if err != nil {
		return err
	}
	var renewal sync.WaitGroup
	defer renewal.Wait()
	defer conn.Close()
	hello, err := d.sendHello(connectCtx, conn)
	if err != nil {
		return err
	}
	// A ping may already have sent a newer list or interval.
	s.gatewayAddresses.CompareAndSwap(nil, &gatewayList{hello.GatewayAddresses, hello.OrderedGatewayAddresses})
	if interval := hello.HeartbeatIntervalMs * int64(time.Millisecond); interval > 0 {
		s.heartbeatInterval.CompareAndSwap(initialInterval, interval)
	}
	d.contact.noteHeartbeat(s.getSilenceTimeout())
	s.isLinked.Store(true)
	syncutil.Notify(s.changed)
	d.logger.Info("linked to gateway", "gateway", s.address)
	if hello.RenewCertificate {
		renewal.Go(func() { d.renewCertificate(ctx, conn) })
	}
	return s.watchLink(ctx, conn, idleTimer)
}

func (d *daemon) dialLink(ctx context.Context, address string, mux *link.Mux) (*link.Conn, error) {
	socket, err := d.dialSocket(ctx, address)
	if err != nil {
		return nil, link.Errorf(link.CodeUnavailable, "connect to %s: %w", address, err)
	}
	return d.openLink(ctx, address, socket, mux)
}

// openLink makes socket a home link or a data link, or closes it.
func (d *daemon) openLink(ctx context.Context, address string, socket net.Conn, mux *link.Mux) (*link.Conn, error) {
	syncutil.Notify(d.activityWakeup)
	return link.Dial(ctx, address, d.enrollment.Load().newTLSConfig(), link.Options{
		Handler:               mux,
		MaxConcurrentRequests: maxRequestsPerLink,
		MaxRequestBytes:       maxRequestBytesPerLink,
		Uplink:                d.uplink.Load(),
		Traffic:               &d.traffic.counter,
		SendDelay:             d.sendDelay,
		DialSocket:            func(context.Context, string) (net.Conn, error) { return socket, nil },
	})
}

func (d *daemon) sendHello(ctx context.Context, conn *link.Conn) (*wire.HelloResponse, error) {
	stored := d.enrollment.Load()
	return wire.Hello.Call(ctx, conn, &wire.HelloRequest{
		BootId:    d.bootID,
		RunningMs: time.Since(d.startTime).Milliseconds(),
		Spec:      d.getSpec(),
		Health:    d.getHealth(),

		ProtocolVersion:    wire.PeerProtocolVersion,
		FormerCertificate:  stored.FormerCertificate,
		ComputerDigest:     computeComputerDigest(stored.CAPublicKey, d.computerName),
		ComputerBootDigest: computeComputerDigest(stored.CAPublicKey, d.computerBootID),
	})
}

func (s *session) applySettings(gateways gatewayList, heartbeatIntervalMs int64) {
	interval := heartbeatIntervalMs * int64(time.Millisecond)
	if interval > 0 && s.heartbeatInterval.Swap(interval) != interval {
		syncutil.Notify(s.changed)
	}
	if len(gateways.listed) > 0 {
		s.gatewayAddresses.Store(&gateways)
		syncutil.Notify(s.changed)
	}
}

func (s *session) getSilenceTimeout() time.Duration {
	return wire.SilenceIntervals * time.Duration(s.heartbeatInterval.Load())
}

// watchLink returns when the link closes or is silent for wire.SilenceIntervals.
//
// After half of that time it repeats Hello. A connection that ended while the computer slept, or whose address
// changed, looks merely idle until something is sent on it, and then fails at once.
func (s *session) watchLink(ctx context.Context, conn *link.Conn, timer *time.Timer) error {
	var meter link.SilenceMeter
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-conn.Done():
			return conn.Err()
		case <-timer.C:
		}
		timeout := s.getSilenceTimeout()
		idleTime := meter.MeasureSilence(conn, timeout/2)
		if idleTime < timeout/2 {
			timer.Reset(timeout/2 - idleTime)
			continue
		}
		// The minimum gives a process that was paused time to read what arrived meanwhile.
		probeCtx, cancel := context.WithTimeout(ctx, max(timeout-idleTime, timeout/10))
		s.probeLink(probeCtx, conn)
		cancel()
		if idleTime = meter.MeasureSilence(conn, timeout/2); idleTime >= timeout {
			return fmt.Errorf("gateway was silent for %v", idleTime.Round(time.Millisecond))
		}
		timer.Reset(0)
	}
}

// probeLink repeats Hello, and sets isStalled while the link stays silent.
func (s *session) probeLink(ctx context.Context, conn *link.Conn) {
	defer s.isStalled.Store(false)
	var timer sync.WaitGroup
	defer timer.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer.Go(func() {
		// An overloaded gateway answers late, and a new handshake from each of its peers would add to its load.
		if timeout := max(fallbackDelay, time.Duration(s.daemon.reconnectSpread.Load())/2); syncutil.Sleep(ctx, timeout) && conn.GetIdleTime() >= timeout {
			s.isStalled.Store(true)
			syncutil.Notify(s.changed)
		}
	})
	_, _ = s.daemon.sendHello(ctx, conn)
}
