// Package liveness distinguishes a paused or unreachable server from a slow call, within about 300 ms.
//
// A timeout cannot do that, because some calls block for seconds. A Monitor instead probes a server whose calls have
// stopped completing. It sends nothing while the server is idle or answering. Its verdict is a routing hint and can be
// wrong under overload, so no caller may rely on it for correctness.
package liveness

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	probeInterval = 100 * time.Millisecond
	// A server is unresponsive when a probe takes stallMargin longer than two smoothed round trips.
	stallMargin        = 150 * time.Millisecond
	maxRoundTripSample = time.Second
	probeTimeout       = 10 * time.Second
)

// Monitor is a link.Caller that tracks whether its server is responsive. It is safe for concurrent use.
type Monitor struct {
	caller          link.Caller
	activeCallCount atomic.Int64
	responseCount   atomic.Uint64
	hasFailed       atomic.Bool
	isProbeLate     atomic.Bool
	period          atomic.Pointer[responsivePeriod]
	wake            chan struct{}
	cancel          context.CancelFunc
	done            chan struct{}
}

// responsivePeriod is a context that lasts until the server becomes unresponsive.
type responsivePeriod struct {
	ctx context.Context
	end context.CancelFunc
}

// NewMonitor starts monitoring the server behind caller, which is presumed responsive.
func NewMonitor(caller link.Caller) *Monitor {
	ctx, cancel := context.WithCancel(context.Background())
	m := &Monitor{caller: caller, wake: make(chan struct{}, 1), cancel: cancel, done: make(chan struct{})}
	m.beginPeriod()
	go m.run(ctx)
	return m
}

// Call forwards request to the server.
func (m *Monitor) Call(ctx context.Context, request link.Request) (link.Response, error) {
	m.activeCallCount.Add(1)
	syncutil.Notify(m.wake)
	response, err := m.caller.Call(ctx, request)
	if IsResponse(err) {
		m.responseCount.Add(1)
	} else {
		m.ReportFailure()
	}
	m.activeCallCount.Add(-1)
	return response, err
}

// ReportFailure schedules a probe after a failed call that bypassed the monitor.
func (m *Monitor) ReportFailure() {
	m.hasFailed.Store(true)
	syncutil.Notify(m.wake)
}

// ReportStall makes the server unresponsive until it answers a probe.
func (m *Monitor) ReportStall() {
	m.period.Load().end()
	m.ReportFailure()
}

// IsResponsive returns false from a late or failed probe until the next answered one.
func (m *Monitor) IsResponsive() bool { return m.period.Load().ctx.Err() == nil }

// IsProbeLate returns whether a late probe is still waiting, so that a call would probably block. Calls to an
// unresponsive server fail promptly otherwise.
func (m *Monitor) IsProbeLate() bool { return m.isProbeLate.Load() }

// AfterStall runs action in its own goroutine once the server is unresponsive, at once if it already is.
// The returned function behaves as that of context.AfterFunc.
func (m *Monitor) AfterStall(action func()) (stop func() bool) {
	return context.AfterFunc(m.period.Load().ctx, action)
}

// CallUntilStall is Call, cancelled when the server becomes unresponsive.
func (m *Monitor) CallUntilStall(ctx context.Context, request link.Request) (link.Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer m.AfterStall(cancel)()
	return m.Call(ctx, request)
}

// Close stops probing. Calls still work afterwards.
func (m *Monitor) Close() {
	m.cancel()
	<-m.done
}

// IsResponse returns whether a call's result came from the server, and not from the transport or the context.
func IsResponse(err error) bool {
	return err == nil ||
		!link.IsTransportError(err) && !errors.Is(err, context.Canceled) && !errors.Is(err, context.DeadlineExceeded)
}

func (m *Monitor) beginPeriod() {
	ctx, cancel := context.WithCancel(context.Background())
	m.period.Store(&responsivePeriod{ctx: ctx, end: cancel})
}

func (m *Monitor) run(ctx context.Context) {
	defer close(m.done)
	var roundTrip time.Duration
	for {
		if m.IsResponsive() && m.activeCallCount.Load() == 0 {
			select {
			case <-ctx.Done():
				return
			case <-m.wake:
			}
		}
		responseCount := m.responseCount.Load()
		if !syncutil.Sleep(ctx, probeInterval) {
			return
		}
		hasFailed := m.hasFailed.Swap(false)
		isWaiting := hasFailed || m.activeCallCount.Load() > 0
		if m.IsResponsive() && (!isWaiting || m.responseCount.Load() != responseCount) {
			continue
		}
		start := time.Now()
		if !m.probeServer(ctx, stallMargin+2*roundTrip) {
			continue
		}
		roundTrip += (min(time.Since(start), maxRoundTripSample) - roundTrip) / 8
		if !m.IsResponsive() {
			m.beginPeriod()
		}
	}
}

// probeServer returns whether the server answered. It ends the responsive period when the probe fails, or when
// stallTimeout passes without a response to any call.
func (m *Monitor) probeServer(ctx context.Context, stallTimeout time.Duration) bool {
	result := make(chan error, 1)
	go func() {
		probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		_, err := m.caller.Call(probeCtx, link.Request{Method: wire.Probe.ID})
		result <- err
	}()
	ticker := time.NewTicker(stallTimeout)
	defer ticker.Stop()
	defer m.isProbeLate.Store(false)
	for {
		responseCount := m.responseCount.Load()
		select {
		case err := <-result:
			if !IsResponse(err) && ctx.Err() == nil {
				m.period.Load().end()
			}
			return IsResponse(err)
		case <-ticker.C:
			if m.responseCount.Load() == responseCount {
				m.isProbeLate.Store(true)
				m.period.Load().end()
			}
		}
	}
}
