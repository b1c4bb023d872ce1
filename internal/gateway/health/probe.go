package health

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// minProbeDelay is the least silence before a probe, and the least time that a peer gets to answer it.
	minProbeDelay = 25 * time.Millisecond
	probeTimeout  = 5 * time.Second
	// maxProbeSampleFactor, times the probe delay, is the longest round trip that counts as a sample.
	maxProbeSampleFactor = 8
	// reprobeInterval is the least time between probes of a peer that stays silent.
	reprobeInterval = 500 * time.Millisecond

	guardInterval = 50 * time.Millisecond
	// SilenceTimeout is the silence after which a call fails.
	SilenceTimeout = 3 * time.Second
	// Peers.ConfirmSilence is called after a silence of confirmationDelay, and then at most that often.
	confirmationDelay   = time.Second
	confirmationTimeout = 30 * time.Second
)

// RecordResult updates the peer's liveness from a call that the gateway did not cancel.
func (p *Peer) RecordResult(now time.Time, err error) {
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
func (p *Peer) startSilence(now time.Time) { p.silentSince.CompareAndSwap(nil, new(now)) }

// Penalize ranks the peer behind the healthy holders for a time.
func (p *Peer) Penalize(duration time.Duration) {
	until := time.Now().Add(duration)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if until.After(p.penalizedUntil) {
		p.penalizedUntil = until
	}
}

// GetProbeDelay returns the silence after which the peer is probed, which is also its time to answer.
// It grows when fetches and probes are both slow, so that an overloaded gateway does not take every peer for stalled.
func (p *Peer) GetProbeDelay() time.Duration {
	return max(2*min(p.table.fetchTail.GetLatency(), p.table.probeTail.GetLatency()), time.Duration(p.latency.Load())*3/2, minProbeDelay)
}

// CheckSilence probes the peer if a call that began at startedAt has heard nothing from it for the probe delay.
// It returns for how long probes have gone unanswered during that call.
func (p *Peer) CheckSilence(now, startedAt time.Time) time.Duration {
	if now.Sub(startedAt) >= p.GetProbeDelay() {
		p.probeIfQuiet(now)
	}
	return min(p.getSilence(now), now.Sub(startedAt))
}

// IsSilenceConfirmed reports whether a peer whose probes have gone unanswered for silence was found to be paused
// in that time. It starts that check if necessary. A peer behind a long queue answers no probe either.
func (p *Peer) IsSilenceConfirmed(now time.Time, silence time.Duration) bool {
	if silence < confirmationDelay {
		return false
	}
	p.mutex.Lock()
	isConfirmed := p.silenceConfirmedAt.After(now.Add(-silence))
	shouldConfirm := !isConfirmed && !p.isConfirmingSilence
	p.isConfirmingSilence = p.isConfirmingSilence || shouldConfirm
	p.mutex.Unlock()
	if shouldConfirm {
		p.table.config.StartGoroutine(p.confirmSilence)
	}
	return isConfirmed
}

func (p *Peer) confirmSilence() {
	ctx, cancel := context.WithTimeout(p.table.config.Context, confirmationTimeout)
	defer cancel()
	isConfirmed := p.table.config.Peers.ConfirmSilence(ctx, p.ID)
	if !isConfirmed {
		syncutil.Sleep(ctx, confirmationDelay)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isConfirmingSilence = false; isConfirmed {
		p.silenceConfirmedAt = time.Now()
	}
}

// getSilence returns for how long probes have gone unanswered, or 0 if none has.
func (p *Peer) getSilence(now time.Time) time.Duration {
	silentSince := p.silentSince.Load()
	if silentSince == nil {
		return 0
	}
	return max(now.Sub(*silentSince), 1)
}

func (p *Peer) isOffline() bool {
	state, _ := p.table.config.Peers.GetPeer(p.ID)
	return state == presence.Offline
}

// getQuietTime returns the silence after which the peer is probed, and whether the peer has answered within that time.
func (p *Peer) getQuietTime(now time.Time) (quietTime time.Duration, hasAnswered bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.refreshPresence(now)
	quietTime = max(p.GetProbeDelay(), ConvertSeconds(link.QuietBytes/cmp.Or(p.presence.capacity, defaultBytesPerSecond)))
	return quietTime, now.Sub(p.answeredAt) < quietTime && p.silentSince.Load() == nil
}

// probeIfQuiet sends an empty request, which overtakes bulk data on the link. It tells a slow uplink from a peer
// that has vanished.
func (p *Peer) probeIfQuiet(now time.Time) {
	quietTime, hasAnswered := p.getQuietTime(now)
	if hasAnswered {
		return
	}
	config := &p.table.config
	if idleTime, ok := config.Peers.GetIdleTime(p.ID); ok && idleTime < quietTime {
		// Bytes are arriving on this gateway's own link, which proves as much as an answer.
		p.RecordResult(now.Add(-idleTime), nil)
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
	config.OnProbe()
	p.table.latePeers.addPeer(p)
	config.StartGoroutine(func() {
		ctx, cancel := context.WithTimeout(config.Context, probeTimeout)
		defer cancel()
		_, err := wire.Locate.Call(ctx, config.Peers.RouteData(p.ID), &wire.LocateRequest{})
		p.RecordResult(time.Now(), err)
		// A much later answer comes from a peer that was paused, and says nothing about round trips.
		if roundTrip := time.Since(now); err == nil && roundTrip < maxProbeSampleFactor*p.GetProbeDelay() {
			p.table.probeTail.AddSample(roundTrip)
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.isProbing = false
	})
}

// GuardCall runs call, and cancels it when the peer stops answering probes or after timeout.
func (p *Peer) GuardCall(ctx context.Context, timeout time.Duration, call func(context.Context, link.Caller) error) error {
	callContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	startedAt := time.Now()
	var check func()
	check = func() {
		now := time.Now()
		switch {
		case callContext.Err() != nil:
		case p.CheckSilence(now, startedAt) > SilenceTimeout:
			cancel(link.Errorf(link.CodeUnavailable, "silent for %v", SilenceTimeout))
		case now.Sub(startedAt) > timeout:
			cancel(link.Errorf(link.CodeUnavailable, "no response within %v", timeout))
		default:
			time.AfterFunc(guardInterval, check)
		}
	}
	defer time.AfterFunc(guardInterval, check).Stop()

	err := call(callContext, p.table.config.Peers.RouteData(p.ID))
	if ctx.Err() == nil {
		p.RecordResult(time.Now(), err)
	}
	if err == nil {
		return nil
	}
	if callContext.Err() != nil {
		err = context.Cause(callContext)
	}
	return fmt.Errorf("peer %016x: %w", p.ID, err)
}
