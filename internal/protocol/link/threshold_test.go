package link

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// thresholdReader imitates a socket with a low watermark, and counts the reader's wake-ups.
type thresholdReader struct {
	socket    net.Conn
	isEnabled bool
	threshold wakeThreshold
	buffer    [bufferSize]byte
	unread    []byte
	wakeCount int
}

func (r *thresholdReader) hasUnread() bool { return len(r.unread) > 0 }

func (r *thresholdReader) setWakeThreshold(threshold wakeThreshold) {
	if r.isEnabled {
		r.threshold = threshold
	}
}

func (r *thresholdReader) Read(p []byte) (int, error) {
	for len(r.unread) == 0 {
		_ = r.socket.SetReadDeadline(r.threshold.expiresAt)
		count, err := io.ReadAtLeast(r.socket, r.buffer[:], max(r.threshold.byteCount, 1))
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return 0, err
		}
		r.unread, r.threshold = r.buffer[:count], wakeThreshold{}
		r.wakeCount++
	}
	count := copy(p, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

type receiveResult struct {
	wakeCount int
	// totalTime is that of all calls, and maxDelay the longest queueing delay of a small call among them.
	totalTime, maxDelay time.Duration
	capacity            int64
}

// measureReceiving reads responses of many sizes from a peer behind a modem, beside small calls.
func measureReceiving(t *testing.T, bytesPerSecond int, usesThreshold bool) (result receiveResult) {
	var reader *thresholdReader
	synctest.Test(t, func(t *testing.T) {
		var tasks sync.WaitGroup
		t.Cleanup(tasks.Wait)
		uplink := NewUplink(0)
		uplink.RestoreMeasurement(Measurement{BytesPerSecond: int64(bytesPerSecond)})
		_, peerSide := startPipeConn(t, Options{Uplink: uplink, Handler: CallerFunc(func(_ context.Context, request Request) (Response, error) {
			return Response{Payload: make([]byte, request.Target)}, nil
		})})
		socket, gatewaySide := net.Pipe()
		transport := newTransport(socket)
		reader = &thresholdReader{socket: socket, isEnabled: usesThreshold}
		transport.reader = reader
		gateway := newConn(transport, transport, Options{})
		t.Cleanup(func() { _ = gateway.Close() })
		tasks.Go(gateway.run)
		tasks.Go(func() { forwardThroughModem(peerSide, gatewaySide, bytesPerSecond, testRoundTrip) })
		tasks.Go(func() { forwardThroughModem(gatewaySide, peerSide, bytesPerSecond, testRoundTrip) })
		time.Sleep(time.Second)

		for size := 3000; size < bytesPerSecond/2; size += size / 2 {
			start := time.Now()
			_, err := gateway.Call(t.Context(), Request{Target: uint64(size)})
			testutil.RequireNoError(t, err)
			result.totalTime += time.Since(start)
		}
		result.capacity = uplink.GetMeasurement().BytesPerSecond

		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		tasks.Go(func() { _, _ = gateway.Call(ctx, Request{Target: uint64(bytesPerSecond)}) })
		for index := range 20 {
			if index == 10 {
				cancel() // The rest of the announced bytes never arrives.
			}
			synctest.Wait() // The runs that are compared must send the large call and its cancellation in the same order.
			start := time.Now()
			_, err := gateway.Call(t.Context(), Request{})
			testutil.RequireNoError(t, err)
			result.maxDelay = max(result.maxDelay, time.Since(start)-testRoundTrip)
		}
	})
	result.wakeCount = reader.wakeCount
	return result
}

func TestWakeThresholdDelaysNoResponseOrMarker(t *testing.T) {
	for _, c := range []struct{ rate, minSaving int }{{400_000, 2}, {2_500_000, 5}} {
		without, with := measureReceiving(t, c.rate, false), measureReceiving(t, c.rate, true)
		if with.wakeCount*c.minSaving > without.wakeCount || with.totalTime > without.totalTime*101/100 ||
			with.capacity < without.capacity*98/100 || with.maxDelay > without.maxDelay+thresholdLifetime {
			t.Errorf("at %d bytes/s the threshold gave %+v; expected %+v with at most 1/%d of the wake-ups", c.rate, with, without, c.minSaving)
		}
	}
}

func TestWakeThresholdCoversFrameAfterAnnouncementExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameBytes, spacing = 5000, 20_000
		reader := frameReader{frameEnd: frameBytes}
		reader.lanes[firstForegroundLane] = &partialMessage{envelope: envelope{payloadSize: 1 << 16}, receivedSize: frameBytes}
		expectThreshold := func(state string, expected wakeThreshold) {
			t.Helper()
			if actual := reader.computeWakeThreshold(); actual.byteCount != expected.byteCount || !actual.expiresAt.Equal(expected.expiresAt) {
				t.Errorf("%s: the threshold is %+v; expected %+v", state, actual, expected)
			}
		}
		reader.announceMarker(0)
		expectThreshold("after a probe", wakeThreshold{})
		reader.announceMarker(spacing)
		expectThreshold("after an announcement", wakeThreshold{spacing, time.Now().Add(thresholdLifetime)})
		time.Sleep(thresholdLifetime)
		expectThreshold("after its expiry", wakeThreshold{frameBytes, time.Now().Add(thresholdLifetime)})
	})
}
