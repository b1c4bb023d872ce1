package changeguard

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	// maxAcknowledgementDelay is the longest that Linux holds back a TCP acknowledgement.
	maxAcknowledgementDelay = 200 * time.Millisecond
	maxDisconnectWait       = time.Second
	framePollInterval       = 200 * time.Microsecond
	// unresponsiveTimeout exceeds TCP's keepalive and retransmission timeouts, so only a pause of the kernel lets a socket reach it.
	unresponsiveTimeout = 20 * time.Minute
)

var errClientClosed = errors.New("the client has closed its connection")

// Connection is what a request arrives on.
type Connection struct {
	Socket net.Conn
	// SequentialID is a random number for HTTP/1, whose requests run in the order in which they were sent. It is zero for HTTP/2.
	SequentialID uint64
	// ProcessedBytes is nil for HTTP/1. For HTTP/2 it counts the socket's bytes whose complete frames have taken effect.
	ProcessedBytes *atomic.Uint64
}

// socketState is the kernel's view of a connection. It is zero where that is not available.
type socketState struct {
	// isClosed means that a FIN or a reset has arrived, even behind unread bytes.
	isClosed      bool
	receivedBytes uint64
	// idleTime is the time since the latest data arrived.
	idleTime, minRoundTrip time.Duration
	// acknowledgementAge is the time since the latest TCP acknowledgement arrived.
	acknowledgementAge time.Duration
}

type connectionKey struct{}

// WithConnection returns the context of the requests that arrive on connection.
func WithConnection(ctx context.Context, connection Connection) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

// GetConnectionID returns Connection.SequentialID, or zero for the gateway's own work.
func GetConnectionID(ctx context.Context) uint64 {
	connection, _ := ctx.Value(connectionKey{}).(Connection)
	return connection.SequentialID
}

// CheckClient returns an error unless the client still waits for its answer. ctx ends only once another goroutine has
// read the disconnect or the stream's reset, which after a pause of the process may be too late. So it asks the kernel,
// and for HTTP/2 waits until the frames that have arrived have taken effect.
func CheckClient(ctx context.Context) error { return checkClientWithTimeout(ctx, unresponsiveTimeout) }

// checkClientWithTimeout also fails if neither data nor an acknowledgement has arrived within timeout.
func checkClientWithTimeout(ctx context.Context, timeout time.Duration) error {
	connection, _ := ctx.Value(connectionKey{}).(Connection)
	state := inspectSocket(connection.Socket)
	if state.isClosed {
		return errClientClosed
	}
	// Data that acknowledges nothing new need not reset acknowledgementAge.
	if min(state.idleTime, state.acknowledgementAge) > timeout {
		return fmt.Errorf("the client has sent no data or acknowledgement for over %v", timeout)
	}
	for startedAt := time.Now(); connection.ProcessedBytes != nil && connection.ProcessedBytes.Load() < state.receivedBytes; {
		if time.Since(startedAt) > commandLifetime {
			return fmt.Errorf("the HTTP/2 connection's frames were not processed within %v", commandLifetime)
		}
		if !syncutil.Sleep(ctx, framePollInterval) {
			break
		}
	}
	return ctx.Err()
}

// WaitForDisconnect gives the disconnect of a client that has left time to arrive. After an outage TCP sends the
// request by itself, and what follows it only once that is acknowledged. It precedes a change that can destroy data.
func WaitForDisconnect(ctx context.Context) {
	syncutil.Sleep(ctx, time.Until(BeginDisconnectWait(ctx)))
}

// BeginDisconnectWait returns when a WaitForDisconnect that began now would end, so that other work can fill that time. It follows
// the request's last byte. CheckClient counts only from the result on.
func BeginDisconnectWait(ctx context.Context) (end time.Time) {
	connection, _ := ctx.Value(connectionKey{}).(Connection)
	delay := inspectSocket(connection.Socket).computeDisconnectDelay()
	if delay > 0 {
		sendAcknowledgement(connection.Socket)
	}
	return time.Now().Add(delay)
}

// computeDisconnectDelay returns how long a disconnect may take to follow an acknowledgement that is sent now.
func (s socketState) computeDisconnectDelay() time.Duration {
	delay := min(2*s.minRoundTrip, maxDisconnectWait)
	if s.idleTime > maxAcknowledgementDelay+delay {
		return 0
	}
	return delay
}
