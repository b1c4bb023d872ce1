package changeguard

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
)

// An outage can drop a client's disconnect, so an open socket does not show that the client still waits.
const (
	// silenceMargin spares a quick change the probe.
	silenceMargin = 250 * time.Millisecond
	// maxKernelTick is the precision of socketState.idleTime.
	maxKernelTick = 10 * time.Millisecond
	// probeInterval is the least that Linux allows between keepalive probes.
	probeInterval = time.Second
	// minAnswerTime covers the delay of the kernel's timer, and the round trip of a probe.
	minAnswerTime = 500 * time.Millisecond
	// maxProbeTime bounds the wait. A client that has been silent for longer must repeat its request.
	maxProbeTime = 10 * time.Second
	// A client that passes CheckClient has waited within maxSilence: that exceeds unresponsiveTimeout plus the time for which
	// a host retransmits a FIN. It is below the hour for which a shard records changes.
	maxSilence = 45 * time.Minute
)

// GetSilence returns the period in which the request's client may have left unnoticed. It starts silenceMargin after the
// latest data on the connection, lasts at most maxSilence, and is empty if start is after end.
func GetSilence(ctx context.Context) (start, end time.Time) {
	connection, _ := ctx.Value(connectionKey{}).(Connection)
	duration := inspectSocket(connection.Socket).computeSilence()
	end = time.Now()
	return end.Add(-duration), end
}

// GetLastDataTime returns the time of the latest data on the request's connection. It precedes each silence.
func GetLastDataTime(ctx context.Context) time.Time {
	start, _ := GetSilence(ctx)
	return start.Add(-silenceMargin)
}

func (s socketState) computeSilence() time.Duration { return min(s.idleTime-silenceMargin, maxSilence) }

// GetSilenceAfter is GetSilence for a change that calls ConfirmOvertakenClient only if another one began in that period. So it
// can start at the latest data, except behind a proxy. The client last passed that check at probedAt, which may be zero.
func GetSilenceAfter(ctx context.Context, probedAt time.Time) (start, end time.Time) {
	if start, end = GetSilence(ctx); !isProxied(ctx) {
		start = start.Add(maxKernelTick - silenceMargin)
	}
	if start.Before(probedAt.Add(silenceMargin)) {
		start = probedAt.Add(silenceMargin)
	}
	return start, end
}

func isProxied(ctx context.Context) bool {
	actor := auth.GetActor(ctx)
	return actor != nil && actor.IsProxied
}

// ConfirmOvertakenClient returns an error unless the client still waits, and so has not made the change that overtook its own.
// probedAt is that of GetSilenceAfter. A proxy can answer probes after its client has left, so only a retry confirms such a client.
func ConfirmOvertakenClient(ctx context.Context, probedAt time.Time) error {
	if isProxied(ctx) {
		return errors.New("its client may have left the proxy")
	}
	return probeClient(ctx, probedAt)
}

// ProbeSilentClient calls probeClient after any silence. It is for a change that cannot tell the age of what it replaces, and
// follows the read of that state.
func ProbeSilentClient(ctx context.Context) error {
	if start, end := GetSilence(ctx); start.Before(end) {
		return probeClient(ctx, time.Time{})
	}
	return nil
}

// probeClient returns an error unless the client's host acknowledges a keepalive probe, and no disconnect follows. A host
// that has reset the connection answers with another reset. A lost FIN is sent again within the time that has passed since.
func probeClient(ctx context.Context, probedAt time.Time) error {
	connection, _ := ctx.Value(connectionKey{}).(Connection)
	duration, err := inspectSocket(connection.Socket).computeProbeDuration(time.Since(probedAt))
	if err != nil {
		return err
	}
	defer setKeepaliveInterval(connection.Socket, probeInterval)()
	syncutil.Sleep(ctx, duration)
	if err := CheckClient(ctx); err != nil {
		return err
	}
	if inspectSocket(connection.Socket).acknowledgementAge > min(duration, 2*probeInterval) {
		return errors.New("the client acknowledges no probe")
	}
	return nil
}

// computeProbeDuration takes the time since the client last passed a probe, which ended its silence.
func (s socketState) computeProbeDuration(probeAge time.Duration) (time.Duration, error) {
	if min(s.idleTime, probeAge)+probeInterval > maxProbeTime {
		return 0, fmt.Errorf("the client has been silent for over %v", maxProbeTime-probeInterval)
	}
	// The first probe leaves probeInterval after the latest data.
	return min(max(probeInterval+s.idleTime, probeInterval-s.idleTime+minAnswerTime), maxProbeTime), nil
}
