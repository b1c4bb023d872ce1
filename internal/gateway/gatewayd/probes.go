package gatewayd

import (
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// requiredRefusalCount is the default number of failed checks after which HAProxy and Kubernetes remove a server.
	requiredRefusalCount = 3
	maxProbeInterval     = 30 * time.Second
	// probeMargin covers a late probe, and the requests that a balancer assigned before its last one.
	probeMargin = 100 * time.Millisecond
	// A balancer, or this gateway, may lack CPU time for maxMissedProbeCount intervals, up to maxBalancerStall. A script
	// that polls quickly and then ends so delays a stop only briefly.
	maxMissedProbeCount = 8
	maxBalancerStall    = 5 * time.Second
	// maxProberCount bounds the table, because /healthz needs no credential.
	maxProberCount = 1024
)

// probeTracker recognizes load balancers by their periodic requests for /healthz. It is safe for concurrent use.
type probeTracker struct {
	mutex   sync.Mutex
	probers map[proberKey]*prober
}

type proberKey struct {
	host, userAgent string
	isS3            bool
}

type prober struct {
	// times are those of the latest probes, newest first, or zero.
	times [4]time.Time
	// refusalCount counts the probes since the gateway began to stop.
	refusalCount int
}

// getInterval returns the median of the latest intervals, or the shorter of two. It is zero for fewer, or for a rare prober.
func (p *prober) getInterval() time.Duration {
	var intervals []time.Duration
	for index := 1; index < len(p.times) && !p.times[index].IsZero(); index++ {
		intervals = append(intervals, p.times[index-1].Sub(p.times[index]))
	}
	slices.Sort(intervals)
	if len(intervals) < 2 || intervals[len(intervals)-2] > maxProbeInterval+maxProbeInterval/8 {
		return 0
	}
	return intervals[len(intervals)-2]
}

// mayRoute reports whether the prober is a balancer that may still send requests.
func (p *prober) mayRoute(now time.Time) bool {
	idleTime, interval := now.Sub(p.times[0]), p.getInterval()
	if p.refusalCount >= requiredRefusalCount {
		return interval > 0 && idleTime < probeMargin
	}
	timeout := max(2*interval, min(maxMissedProbeCount*interval, maxBalancerStall))
	return interval > 0 && idleTime < timeout+probeMargin
}

// recordProbe ignores HEAD, which the Go client sends, and the requests that a balancer has passed on.
func (t *probeTracker) recordProbe(request *http.Request, isS3, isStopping bool) {
	if request.Method != http.MethodGet || request.Header["X-Forwarded-For"] != nil {
		return
	}
	host, _, _ := net.SplitHostPort(request.RemoteAddr)
	userAgent := request.UserAgent()
	key, now := proberKey{host: host, userAgent: string([]byte(userAgent[:min(len(userAgent), 64)])), isS3: isS3}, time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.probers[key]
	if p == nil {
		if len(t.probers) == maxProberCount {
			maps.DeleteFunc(t.probers, func(_ proberKey, other *prober) bool { return !other.mayRoute(now) })
		}
		if isStopping || len(t.probers) == maxProberCount {
			return
		}
		if p = new(prober); t.probers == nil {
			t.probers = map[proberKey]*prober{}
		}
		t.probers[key] = p
	}
	switch {
	case !isStopping:
		p.times = [...]time.Time{now, p.times[0], p.times[1], p.times[2]}
	case p.refusalCount < requiredRefusalCount && p.mayRoute(now):
		// The intervals stay as they were, because a balancer may probe sooner after a failure.
		p.refusalCount++
		for index, shift := 0, now.Sub(p.times[0]); index < len(p.times) && !p.times[index].IsZero(); index++ {
			p.times[index] = p.times[index].Add(shift)
		}
	}
}

// hasRoutingBalancer reports whether a balancer has yet to remove the stopping gateway from its pool.
func (t *probeTracker) hasRoutingBalancer() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for _, p := range t.probers {
		if p.mayRoute(now) {
			return true
		}
	}
	return false
}
