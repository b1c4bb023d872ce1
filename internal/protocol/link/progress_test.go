package link

import (
	"context"
	"errors"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

const (
	progressTimeout    = time.Second
	slowBytesPerSecond = 100 << 10
	// largePageBytes takes five times progressTimeout.
	largePageBytes = 5 * slowBytesPerSecond
	hangingMethod  = 1
)

// pausableSocket stops writing while isPaused is set, until the test ends.
type pausableSocket struct {
	net.Conn
	isPaused atomic.Bool
	testDone <-chan struct{}
}

func (s *pausableSocket) Write(data []byte) (int, error) {
	if s.isPaused.Load() {
		<-s.testDone
	}
	return s.Conn.Write(data)
}

// runSlowLinkTest connects client to a server that answers with largePageBytes, except for hangingMethod.
func runSlowLinkTest(t *testing.T, run func(t *testing.T, client *Conn, serverSocket *pausableSocket)) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		serverSocket := &pausableSocket{Conn: remote, testDone: t.Context().Done()}
		startPlainConn(t, serverSocket, Options{Handler: CallerFunc(func(ctx context.Context, request Request) (Response, error) {
			if request.Method == hangingMethod {
				<-ctx.Done()
			}
			return Response{Header: make([]byte, largePageBytes)}, nil
		})})
		client := startPlainConn(t, testutil.ThrottleReads(local, slowBytesPerSecond), Options{})
		client.lastCallID = math.MaxUint32 - 2 // The IDs wrap around during the test.
		run(t, client, serverSocket)
	})
}

func callWithProgressTimeout(ctx context.Context, client *Conn, method uint16) (time.Duration, error) {
	start := time.Now()
	ctx, cancel := WithProgressTimeout(ctx, progressTimeout)
	defer cancel()
	_, err := client.Call(ctx, Request{Method: method})
	return time.Since(start), err
}

func requireProgressTimeout(t *testing.T, client *Conn, method uint16, minDuration, maxDuration time.Duration) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(2*maxDuration, cancel).Stop()
	defer cancel()
	if duration, err := callWithProgressTimeout(ctx, client, method); !errors.Is(err, context.DeadlineExceeded) || duration < minDuration || duration > maxDuration {
		t.Errorf("the call returned %v after %v; expected a timeout after %v to %v", err, duration, minDuration, maxDuration)
	}
}

func TestProgressTimeoutSparesSlowAndQueuedResponses(t *testing.T) {
	runSlowLinkTest(t, func(t *testing.T, client *Conn, _ *pausableSocket) {
		var calls sync.WaitGroup
		for range 6 {
			calls.Go(func() {
				if duration, err := callWithProgressTimeout(t.Context(), client, 0); err != nil || duration <= progressTimeout {
					t.Errorf("the call returned %v after %v; expected its response after more than %v", err, duration, progressTimeout)
				}
			})
		}
		calls.Wait()
	})
}

func TestProgressTimeoutEndsInterruptedResponse(t *testing.T) {
	runSlowLinkTest(t, func(t *testing.T, client *Conn, serverSocket *pausableSocket) {
		const pauseTime = 2 * progressTimeout
		time.AfterFunc(pauseTime, func() { serverSocket.isPaused.Store(true) })
		// The write that is in progress at pauseTime still arrives.
		requireProgressTimeout(t, client, 0, pauseTime+progressTimeout, pauseTime+3*progressTimeout)
	})
}

func TestProgressTimeoutEndsCallOfHangingHandler(t *testing.T) {
	runSlowLinkTest(t, func(t *testing.T, client *Conn, _ *pausableSocket) {
		requireProgressTimeout(t, client, hangingMethod, progressTimeout, progressTimeout)
		// Of an endless series of other responses, only the first can be ahead of the call's own.
		go func() {
			for t.Context().Err() == nil {
				_, _ = client.Call(t.Context(), Request{})
			}
		}()
		requireProgressTimeout(t, client, hangingMethod, progressTimeout, largePageBytes*time.Second/slowBytesPerSecond+2*progressTimeout)
	})
}
