package changeguard

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

// An outage can drop a client's disconnect, so an open socket does not show that the client still waits.
const (
	// silenceMargin spares most concurrent writers of one key the probe.
	silenceMargin = 250 * time.Millisecond
	// probeInterval is the least that Linux allows between keepalive probes.
	probeInterval = time.Second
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

func (s socketState) computeSilence() time.Duration { return min(s.idleTime-silenceMargin, maxSilence) }

// GetSilenceAfter is GetSilence for a client that passed ProbeClient at probedAt, which may be zero.
func GetSilenceAfter(ctx context.Context, probedAt time.Time) (start, end time.Time) {
	if start, end = GetSilence(ctx); start.Before(probedAt.Add(silenceMargin)) {
		start = probedAt.Add(silenceMargin)
	}
	return start, end
}

// ProbeSilentClient calls ProbeClient after any silence. It is for a change that cannot tell the age of what it replaces, and
// follows the read of that state.
func ProbeSilentClient(ctx context.Context) error {
	if start, end := GetSilence(ctx); start.Before(end) {
		return ProbeClient(ctx)
	}
	return nil
}

// ProbeClient returns an error unless the client's host acknowledges a keepalive probe, and no disconnect follows. A host
// that has reset the connection answers with another reset. A lost FIN is sent again within the time that has passed since.
func ProbeClient(ctx context.Context) error {
	connection, _ := ctx.Value(connectionKey{}).(Connection)
	duration := inspectSocket(connection.Socket).idleTime + probeInterval
	if duration > maxProbeTime {
		return fmt.Errorf("the client has been silent for over %v", maxProbeTime-probeInterval)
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
