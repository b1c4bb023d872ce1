package client

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/client/owner"
)

// recheckInterval is the time after which an avoided gateway is probed again.
const recheckInterval = 5 * time.Second

// gateway is the client's knowledge of one base URL.
type gateway struct {
	url string
	// id is the owner.GatewayID of the last response that had one, or 0. Gateways of release 1 send none.
	id atomic.Uint64
	// avoidedAt is nil while the gateway is usable. Otherwise it is tried last, until it passes a probe.
	avoidedAt atomic.Pointer[time.Time]

	mutex     sync.Mutex
	lastProbe *probe
}

// probe is one request for /healthz, which concurrent operations share.
type probe struct {
	startedAt time.Time
	cancel    context.CancelFunc
	// done is closed once the remaining fields are set.
	done                    chan struct{}
	hasResponse, isImpaired bool
	duration                time.Duration
}

func (p *probe) isDone() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

func (g *gateway) String() string { return g.url }

func (g *gateway) isAvoided() bool { return g.avoidedAt.Load() != nil }

func (g *gateway) startAvoidance() { g.avoidedAt.Store(new(time.Now())) }

func (g *gateway) recordID(response *http.Response) {
	if id, ok := owner.ParseGatewayID(response.Header.Get(owner.GatewayHeader)); ok {
		g.id.Store(uint64(id))
	}
}

// getOrStartProbe returns a probe of g that is in progress, or that started within checkInterval.
func (c *Client) getOrStartProbe(g *gateway) *probe {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if last := g.lastProbe; last != nil && (!last.isDone() || time.Since(last.startedAt) < checkInterval) {
		return last
	}
	ctx, cancel := context.WithTimeout(context.Background(), c.options.ProbeInterval)
	next := &probe{startedAt: time.Now(), cancel: cancel, done: make(chan struct{})}
	g.lastProbe = next
	go func() {
		defer close(next.done)
		defer cancel()
		next.hasResponse, next.isImpaired = c.requestHealth(ctx, g)
		next.duration = time.Since(next.startedAt)
	}()
	return next
}

// requestHealth updates the gateway's ID and avoidance.
func (c *Client) requestHealth(ctx context.Context, g *gateway) (hasResponse, isImpaired bool) {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, g.url+"/healthz", nil)
	if err != nil {
		return false, false
	}
	response, err := c.options.HTTPClient.Do(request)
	if err != nil {
		if !errors.Is(err, context.Canceled) {
			g.startAvoidance()
		}
		return false, false
	}
	_ = response.Body.Close()
	g.recordID(response)
	if response.StatusCode >= http.StatusInternalServerError {
		g.startAvoidance()
	} else {
		g.avoidedAt.Store(nil)
	}
	code := response.Header.Get(ErrorCodeHeader)
	return true, code == owner.CodeSlow || code == owner.CodeCutOff
}

// stopProbe cancels the probe in progress, and waits for it.
func (g *gateway) stopProbe() {
	g.mutex.Lock()
	last := g.lastProbe
	g.mutex.Unlock()
	if last != nil {
		last.cancel()
		<-last.done
	}
}

// waitForAnyResponse returns the first of probes that has a response, or nil if all fail or ctx ends.
func waitForAnyResponse(ctx context.Context, probes []*probe) *probe {
	results := make(chan *probe, len(probes))
	for _, pending := range probes {
		go func() {
			<-pending.done
			results <- pending
		}()
	}
	for range probes {
		select {
		case result := <-results:
			if result.hasResponse {
				return result
			}
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// waitForProbe returns whether pending is done within timeout, and before ctx ends.
func waitForProbe(ctx context.Context, pending *probe, timeout time.Duration) bool {
	select {
	case <-pending.done:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return pending.isDone()
}

func (c *Client) startProbes(gateways []*gateway) []*probe {
	probes := make([]*probe, len(gateways))
	for index, g := range gateways {
		probes[index] = c.getOrStartProbe(g)
	}
	return probes
}
