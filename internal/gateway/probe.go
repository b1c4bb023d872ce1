package gateway

import (
	"context"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/presence"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	// minProbeDelay is the least silence before a probe, and the least time that a peer gets to answer it.
	minProbeDelay = 25 * time.Millisecond
	probeTimeout  = 5 * time.Second
	// maxProbeSampleFactor, times the probe delay, is the longest round trip that counts as a sample.
	maxProbeSampleFactor = 8
	// reprobeInterval is the least time between probes of a peer that stays silent.
	reprobeInterval = 500 * time.Millisecond

	// A guarded call is checked every guardInterval, and fails once its peer is silent for silenceTimeout.
	guardInterval  = 50 * time.Millisecond
	silenceTimeout = 3 * time.Second
)

// recordResult updates the peer's liveness from a call that the gateway did not cancel.
func (p *peerState) recordResult(now time.Time, err error) {
	code := link.GetCode(err)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if code != link.CodeUnavailable {
		p.answeredAt = now
		p.silentSince.Store(nil)
	} else {
		p.startSilence(now)
	}
}

// startSilence does nothing if the peer is already silent.
func (p *peerState) startSilence(now time.Time) { p.silentSince.CompareAndSwap(nil, new(now)) }

// penalize ranks the peer behind the healthy holders for a time.
func (p *peerState) penalize(duration time.Duration) {
	until := time.Now().Add(duration)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if current := p.penalizedUntil.Load(); current == nil || until.After(*current) {
		p.penalizedUntil.Store(&until)
	}
}

// checkSilence probes the peer if a call that began at startedAt has heard nothing from it for the probe delay.
// It returns for how long probes have gone unanswered during that call.
func (p *peerState) checkSilence(now, startedAt time.Time) time.Duration {
	if now.Sub(startedAt) >= p.scheduler.getProbeDelay() {
		p.probeIfQuiet(now)
	}
	return min(p.getSilence(now), now.Sub(startedAt))
}

// getSilence returns for how long probes have gone unanswered, or 0 if none has.
func (p *peerState) getSilence(now time.Time) time.Duration {
	silentSince := p.silentSince.Load()
	if silentSince == nil {
		return 0
	}
	return max(now.Sub(*silentSince), 1)
}

func (p *peerState) isOffline() bool {
	state, _ := p.scheduler.gateway.peers.GetPeer(p.id)
	return state == presence.Offline
}

// getQuietTime returns the silence after which the peer is probed.
func (p *peerState) getQuietTime(now time.Time) time.Duration {
	p.refreshPresence(now)
	return max(p.scheduler.getProbeDelay(), convertSeconds(link.QuietBytes*p.presence.secondsPerByte.loadValue()))
}

// probeIfQuiet sends an empty request, which overtakes bulk data on the link. It tells a slow uplink from a peer
// that has vanished.
func (p *peerState) probeIfQuiet(now time.Time) {
	g, quietTime := p.scheduler.gateway, p.getQuietTime(now)
	if idleTime, ok := g.peers.GetIdleTime(p.id); ok && idleTime < quietTime {
		// Bytes are arriving on this gateway's own link, which proves as much as an answer.
		p.recordResult(now.Add(-idleTime), nil)
		return
	}
	p.mutex.Lock()
	shouldProbe := !p.isProbing && now.Sub(p.answeredAt) >= quietTime &&
		(p.silentSince.Load() == nil || now.Sub(p.probedAt) >= reprobeInterval)
	if shouldProbe {
		p.isProbing, p.probedAt = true, now
		p.startSilence(now)
	}
	p.mutex.Unlock()
	if !shouldProbe {
		return
	}
	g.metrics.probes.Inc()
	p.scheduler.latePeers.addPeer(p)
	g.startGoroutine(func() {
		ctx, cancel := context.WithTimeout(g.ctx, probeTimeout)
		defer cancel()
		_, err := wire.Locate.Call(ctx, g.peers.Route(p.id), &wire.LocateRequest{})
		p.recordResult(time.Now(), err)
		// A much later answer comes from a peer that was paused, and says nothing about round trips.
		if roundTrip := time.Since(now); err == nil && roundTrip < maxProbeSampleFactor*p.scheduler.getProbeDelay() {
			p.scheduler.probeTail.addSample(roundTrip)
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.isProbing = false
	})
}

// guardCall runs call, and cancels it when the peer stops answering probes or after timeout.
func (p *peerState) guardCall(ctx context.Context, timeout time.Duration, call func(context.Context, link.Caller) error) error {
	callContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	startedAt := time.Now()
	var check func()
	check = func() {
		now := time.Now()
		switch {
		case callContext.Err() != nil:
		case p.checkSilence(now, startedAt) > silenceTimeout:
			cancel(link.Errorf(link.CodeUnavailable, "silent for %v", silenceTimeout))
		case now.Sub(startedAt) > timeout:
			cancel(link.Errorf(link.CodeUnavailable, "no response within %v", timeout))
		default:
			time.AfterFunc(guardInterval, check)
		}
	}
	defer time.AfterFunc(guardInterval, check).Stop()

	err := call(callContext, p.scheduler.gateway.peers.Route(p.id))
	if ctx.Err() == nil {
		p.recordResult(time.Now(), err)
	}
	if err == nil {
		return nil
	}
	if callContext.Err() != nil {
		err = context.Cause(callContext)
	}
	return fmt.Errorf("peer %016x: %w", p.id, err)
}
