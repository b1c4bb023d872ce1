package link

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func newTestPoller(t *testing.T) *poller {
	p := new(poller)
	t.Cleanup(p.close)
	return p
}

// connectPolled returns a transport that p polls, and its other end.
func connectPolled(t *testing.T, p *poller) (*transport, net.Conn) {
	listener := listenOn(t, "127.0.0.1:0")
	remote, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = remote.Close() })
	socket, err := listener.Accept()
	testutil.RequireNoError(t, err)
	polled := newTransport(socket)
	testutil.RequireNoError(t, p.adoptSocket(polled))
	t.Cleanup(func() { _ = polled.Close() })
	return polled, remote
}

func waitUntilIdle(t *testing.T, p *poller) {
	waitUntil(t, "the poller is idle", func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.isIdle
	})
}

// The largest payloads exceed the socket's buffers, so writes wait too.
func TestPolledConnectionsCarryCallsInBothDirections(t *testing.T) {
	p, payload := newTestPoller(t), generateBytes(1, 4<<20)
	var conns []*Conn
	for range 3 {
		polled, remote := connectPolled(t, p)
		conn := newConn(polled, polled, Options{Handler: echoHandler})
		var reader sync.WaitGroup
		reader.Go(conn.run)
		t.Cleanup(func() { _ = conn.Close(); reader.Wait() })
		conns = append(conns, conn, startPlainConn(t, remote, Options{Handler: echoHandler, Uplink: NewUplink(0)}))
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	for _, size := range []int{1, 100 << 10, len(payload)} {
		waitUntilIdle(t, p)
		var calls sync.WaitGroup
		for _, conn := range conns {
			calls.Go(func() {
				if response, err := conn.Call(ctx, Request{Payload: payload[:size]}); err != nil || !bytes.Equal(response.Payload, payload[:size]) {
					t.Errorf("the echo of %d bytes has %d, or different ones, and error %v", size, len(response.Payload), err)
				}
			})
		}
		calls.Wait()
	}
	_ = conns[1].Close()
	waitUntil(t, "the polled side sees the remote side close", func() bool { return conns[0].Err() != nil })
}

func TestPolledSocketReturnsFewerBytesThanThreshold(t *testing.T) {
	p := newTestPoller(t)
	polled, remote := connectPolled(t, p)
	defer time.AfterFunc(testTimeout, func() { _ = polled.Close() }).Stop()
	// The first read finds the poller idle, and the next ones usually find it active.
	waitUntilIdle(t, p)
	for range 3 {
		time.AfterFunc(pollInterval/2, func() { _, _ = remote.Write([]byte{1}) })
		polled.reader.setWakeThreshold(wakeThreshold{byteCount: 1 << 16, expiresAt: time.Now().Add(thresholdLifetime)})
		_, err := polled.Read(make([]byte, 1))
		testutil.RequireNoError(t, err)
	}
}

func TestPolledSocketEndsItsWaits(t *testing.T) {
	polled, remote := connectPolled(t, newTestPoller(t))
	data := make([]byte, 64<<20)
	testutil.RequireNoError(t, polled.SetWriteDeadline(time.Now().Add(10*time.Millisecond)))
	if _, err := polled.writer.Write(data); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a write that nobody reads returned %v; expected %v", err, os.ErrDeadlineExceeded)
	}
	testutil.RequireNoError(t, polled.SetWriteDeadline(time.Time{}))

	errs := make(chan error, 2)
	go func() { _, err := polled.writer.Write(data); errs <- err }()
	go func() { _, err := polled.Read(make([]byte, 1)); errs <- err }()
	time.AfterFunc(10*time.Millisecond, func() { polled.discardUnsent(); _ = polled.Close() })
	if first, second := <-errs, <-errs; first == nil || second == nil {
		t.Errorf("a read and a write returned %v and %v after Close; expected two errors", first, second)
	}
	if _, err := io.Copy(io.Discard, remote); err == nil {
		t.Error("the remote side read all unsent bytes; expected a reset")
	}
}
