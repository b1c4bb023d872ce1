package presence

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const (
	// An owner is asked for its load every ownerCheckInterval while a call is older than that, and otherwise every
	// ownerRefreshInterval while there are calls. That interval grows so that all owners together get maxRefreshCount in it.
	ownerCheckInterval   = 150 * time.Millisecond
	ownerRefreshInterval = time.Second
	maxRefreshCount      = 8
	// An owner is slow if its answer, or a response that it has finished, needs maxTransitTime beyond the path's own delay.
	maxTransitTime = 300 * time.Millisecond
	// Responses that arrive at burstBytesPerSecond queue because of the caller's burst, not because the owner is slow.
	burstBytesPerSecond = 25_000_000
)

// GetOwnerGateway returns a caller for the gateway that ranks first for key among those that are responsive and not
// slow, or nil if that is the local gateway. Calls end with CodeUnavailable when the gateway ceases to be either.
func (v *View) GetOwnerGateway(key uint64) link.Caller {
	var best *gateway
	var bestScore uint64
	for _, candidate := range *v.gateways.Load() {
		score := owner.ComputeScore(key, candidate.id)
		if score >= bestScore && (candidate.address == v.localAddress || candidate.isUsable()) {
			best, bestScore = candidate, score
		}
	}
	if best == nil || best.address == v.localAddress {
		return nil
	}
	return best.ownerMonitor
}

func (g *gateway) isUsable() bool {
	return g.monitor.IsResponsive() && !g.ownerMonitor.exclusion.isActive()
}

// ownerMonitor is the link.Caller of an owner. The duration of a call says nothing about the owner, which may be waiting
// for slow peers. So the monitor asks how many handlers are running: every further call waits for the owner's network or CPU.
type ownerMonitor struct {
	view          *View
	gateway       *gateway
	exclusion     exclusion
	receivedBytes atomic.Int64
	// checkedAt belongs to the goroutine that has set isChecking.
	checkedAt time.Time

	mutex      sync.Mutex
	calls      map[*ownerCall]struct{}
	isChecking bool
}

type ownerCall struct {
	startedAt time.Time
	cancel    context.CancelFunc
}

// loadSample is an owner's answer to wire.GetLoad.
type loadSample struct {
	sentAt, answeredAt             time.Time
	activeCallCount, receivedBytes int64
}

func (m *ownerMonitor) Call(parent context.Context, request link.Request) (link.Response, error) {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	defer m.gateway.monitor.AfterStall(cancel)()
	call := &ownerCall{startedAt: time.Now(), cancel: cancel}
	m.addCall(call)
	defer m.removeCall(call)
	response, err := m.gateway.monitor.Call(ctx, request)
	m.receivedBytes.Add(int64(len(response.Payload)))
	if link.IsTransportError(err) {
		m.gateway.monitor.ReportStall() // The caller's next GetOwnerGateway must not wait for a probe.
	} else if err != nil && ctx.Err() != nil && parent.Err() == nil {
		err = link.Errorf(link.CodeUnavailable, "gateway %s is slow or unresponsive", m.gateway.address)
	}
	return response, err
}

func (m *ownerMonitor) addCall(call *ownerCall) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.calls[call] = struct{}{}
	if m.exclusion.isActive() {
		call.cancel()
	} else if !m.isChecking {
		m.isChecking = true
		go m.checkWhileCalled()
	}
}

func (m *ownerMonitor) removeCall(call *ownerCall) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.calls, call)
}

// countOldCalls returns the number of open calls that had an age of ownerCheckInterval at the given time.
func (m *ownerMonitor) countOldCalls(at time.Time) (count int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for call := range m.calls {
		if at.Sub(call.startedAt) >= ownerCheckInterval {
			count++
		}
	}
	return count
}

// finishCheck cancels the calls to an excluded owner, and returns whether checks must continue.
func (m *ownerMonitor) finishCheck() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.exclusion.isActive() {
		for call := range m.calls {
			call.cancel()
		}
		clear(m.calls)
	}
	m.isChecking = len(m.calls) > 0
	return m.isChecking
}

func (m *ownerMonitor) checkWhileCalled() {
	var samples []loadSample
	for syncutil.Sleep(m.view.ctx, ownerCheckInterval) {
		if len(samples) > 0 && time.Since(samples[0].answeredAt) >= m.gateway.addPathDelay(maxTransitTime) {
			m.checkBacklog(samples[0])
			samples = samples[1:]
		}
		refreshInterval := ownerRefreshInterval * time.Duration(max(len(*m.view.gateways.Load()), maxRefreshCount)) / maxRefreshCount
		if !m.exclusion.isActive() && (m.countOldCalls(time.Now()) > 0 || time.Since(m.checkedAt) >= refreshInterval) {
			if sample, ok := m.checkLoad(); ok {
				samples = append(samples, sample)
			}
		}
		if !m.finishCheck() {
			return
		}
	}
}

// checkLoad excludes an owner that reports that it is slow, or that answers late.
func (m *ownerMonitor) checkLoad() (sample loadSample, ok bool) {
	ctx, cancel := context.WithTimeout(m.view.ctx, m.gateway.addPathDelay(maxTransitTime))
	defer cancel()
	m.checkedAt = time.Now()
	load, err := m.gateway.getLoad(ctx, 0)
	switch {
	case err == nil && load.SlowMs > 0:
		m.exclusion.setRemainingTime(time.Duration(load.SlowMs) * time.Millisecond)
	case err == nil:
		return loadSample{m.checkedAt, time.Now(), load.ActiveCallCount, m.receivedBytes.Load()}, true
	case ctx.Err() != nil:
		m.excludeOwner()
	}
	return loadSample{}, false
}

// checkBacklog excludes an owner if a response that it had finished at the time of sample has still not arrived.
func (m *ownerMonitor) checkBacklog(sample loadSample) {
	bytesPerSecond := float64(m.receivedBytes.Load()-sample.receivedBytes) / time.Since(sample.answeredAt).Seconds()
	if m.countOldCalls(sample.sentAt) > sample.activeCallCount && bytesPerSecond < burstBytesPerSecond {
		m.excludeOwner()
	}
}

// excludeOwner does nothing if the local gateway may be the cause of the delay.
func (m *ownerMonitor) excludeOwner() {
	if !m.view.load.isDelayed() {
		m.exclusion.startWithBackoff()
	}
}
