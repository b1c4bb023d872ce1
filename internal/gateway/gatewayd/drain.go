package gatewayd

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// requestTimeout is how long running requests may continue once no balancer sends new ones. The ports close at least
	// minShutdownTime before its end, so that no request begins just before it.
	requestTimeout    = 2 * time.Minute
	minShutdownTime   = 10 * time.Second
	drainPollInterval = 10 * time.Millisecond
)

// drainState takes a stopping gateway out of its balancers' pools.
type drainState struct {
	isStopping atomic.Bool
	probes     probeTracker
}

// wrapHandler ends each connection after its next response once the gateway stops. net/http sends GOAWAY for that header in
// HTTP/2. Idle connections stay open meanwhile, because a request may already be on its way.
func (s *drainState) wrapHandler(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if s.isStopping.Load() {
			if writer.Header().Set("Connection", "close"); request.ContentLength != 0 {
				writer = &closingWriter{writer}
			}
		}
		handler.ServeHTTP(writer, request)
	})
}

// closingWriter sets the header again, because a handler that has read a request's body removes it.
type closingWriter struct{ http.ResponseWriter }

func (w *closingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *closingWriter) WriteHeader(status int) {
	w.Header().Set("Connection", "close")
	w.ResponseWriter.WriteHeader(status)
}

// leavePool fails /healthz, and returns when every balancer has noticed that.
func (s *drainState) leavePool(ctx context.Context) {
	s.isStopping.Store(true)
	for s.probes.hasRoutingBalancer() {
		if !syncutil.Sleep(ctx, drainPollInterval) {
			return
		}
	}
}

// stopServing ends the gateway's work in an order that fails no request. The hub must still be running.
func (d *daemon) stopServing(ctx context.Context, endpoints []endpoint) {
	d.config.Logger.Info("gateway stopping; a second signal ends it at once")
	d.drain.leavePool(ctx)
	d.redirects.WaitForArrivals(ctx)
	requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	// The ports stay open meanwhile, because a balancer may end a gateway's responses once that refuses connections.
	drainContext, cancelDrain := context.WithTimeout(ctx, requestTimeout-minShutdownTime)
	defer cancelDrain()
	var tasks sync.WaitGroup
	for _, current := range endpoints {
		if current.drain != nil {
			tasks.Go(func() { _ = current.drain(drainContext) }) // The shutdown reports what is unfinished.
		}
	}
	tasks.Wait()
	tasks.Go(func() { d.peers.WaitForMovingPeers(ctx) })
	for _, current := range endpoints {
		tasks.Go(func() {
			if current.shutdown(requestContext) != nil {
				d.config.Logger.Warn("closed connections with unfinished requests", "timeout", requestTimeout)
			}
		})
	}
	tasks.Wait()
	// From here on, other gateways fetch this one's blocks themselves.
	d.registrar.stop()
	d.peers.WaitForSegmentReads(ctx)
	// At an address that is another gateway's, the record would end the wait for that one.
	if d.isAddressVerified.Load() {
		d.registrar.recordStop(ctx, d.cluster.GetLeader(wire.RootGroup))
	}
}
