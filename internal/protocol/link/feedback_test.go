package link

import (
	"bytes"
	"context"
	"math"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

const testRoundTrip = 40 * time.Millisecond

// forwardThroughModem copies source to destination through an unbounded queue, until either closes.
func forwardThroughModem(source, destination net.Conn, bytesPerSecond int, roundTrip time.Duration) {
	packets := make(chan delayedWrite, 1<<14)
	var delivery sync.WaitGroup
	defer delivery.Wait()
	stopped := make(chan struct{})
	defer close(stopped)
	defer close(packets)
	delivery.Go(func() {
		for packet := range packets {
			select {
			case <-time.After(time.Until(packet.dueTime)):
				_, _ = destination.Write(packet.data)
			case <-stopped:
			}
		}
	})
	var freeAt time.Time
	for buffer := make([]byte, segmentSize); ; {
		count, err := source.Read(buffer)
		if err != nil {
			return
		}
		freeAt = time.Now().Add(max(time.Until(freeAt), 0) + time.Duration(count)*time.Second/time.Duration(bytesPerSecond))
		packets <- delayedWrite{bytes.Clone(buffer[:count]), freeAt.Add(roundTrip / 2)}
	}
}

func connectThroughModem(t *testing.T, uplink *Uplink, bytesPerSecond int) (peer, gateway *Conn) {
	var forwarders sync.WaitGroup
	t.Cleanup(forwarders.Wait)
	handler := CallerFunc(func(context.Context, Request) (Response, error) { return Response{}, nil })
	peer, peerSide := startPipeConn(t, Options{Uplink: uplink, Handler: handler})
	gateway, gatewaySide := startPipeConn(t, Options{Handler: handler})
	forwarders.Go(func() { forwardThroughModem(peerSide, gatewaySide, bytesPerSecond, testRoundTrip) })
	forwarders.Go(func() { forwardThroughModem(gatewaySide, peerSide, bytesPerSecond, testRoundTrip) })
	return peer, gateway
}

// checkPacing sends 20 s of data, and makes small calls in the second half of that time.
func checkPacing(t *testing.T, sender *Conn, bytesPerSecond int, roundTrip time.Duration) {
	var transfer sync.WaitGroup
	defer transfer.Wait()
	transfer.Go(func() {
		ctx, cancel := context.WithTimeout(t.Context(), 23*time.Second)
		defer cancel()
		if _, err := sender.Call(ctx, Request{Payload: make([]byte, 20*bytesPerSecond)}); err != nil {
			t.Errorf("the transfer returned %v", err)
		}
	})
	time.Sleep(10 * time.Second)
	for range 100 {
		start := time.Now()
		_, err := sender.Call(t.Context(), Request{})
		testutil.RequireNoError(t, err)
		if delay := time.Since(start) - roundTrip; delay > 35*time.Millisecond {
			t.Fatalf("a small call was queued for %v of virtual time; expected at most 35ms", delay)
		}
	}
}

func TestBothDirectionsOfModemArePaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate = 400_000
		peer, gateway := connectThroughModem(t, NewUplink(0), rate)
		time.Sleep(time.Second)
		checkPacing(t, peer, rate, testRoundTrip)
		checkPacing(t, gateway, rate, testRoundTrip)
	})
}

func TestMeasureCapacity(t *testing.T) {
	for _, c := range []struct {
		rate, limit int
		expected    Measurement
	}{
		{125e3, 0, Measurement{125e3, false}},
		{2500e3, 0, Measurement{2500e3, false}},
		{2500e3, 500e3, Measurement{500e3, true}},
	} {
		synctest.Test(t, func(t *testing.T) {
			uplink := NewUplink(int64(c.limit))
			if uplink.MeasureCapacity(t.Context()) {
				t.Error("the measurement succeeded without a connection")
			}
			connectThroughModem(t, uplink, c.rate)
			isMeasured := uplink.MeasureCapacity(t.Context())
			actual := uplink.GetMeasurement()
			ratio := float64(actual.BytesPerSecond) / float64(c.expected.BytesPerSecond)
			if !isMeasured || math.Abs(ratio-1) > 0.1 || actual.IsLowerBound != c.expected.IsLowerBound {
				t.Errorf("rate %d with limit %d gave %+v, %v; expected about %+v, true", c.rate, c.limit, actual, isMeasured, c.expected)
			}
			restored := NewUplink(0)
			if restored.RestoreMeasurement(actual); restored.GetMeasurement() != actual {
				t.Errorf("restored %+v; expected %+v", restored.GetMeasurement(), actual)
			}
		})
	}
}

func TestUplinkCountsDeferredBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 20
		uplink := NewUplink(1000)
		handler := CallerFunc(func(_ context.Context, request Request) (Response, error) {
			deadline := testRequest{deadlineMs: int32(request.Header[0]) * 1000}
			return Response{Payload: make([]byte, size), schedule: parseSchedule(deadline)}, nil
		})
		_, remote := startPipeConn(t, Options{Uplink: uplink, Handler: handler})
		caller := startPlainConn(t, remote, Options{})
		ctx, cancel := context.WithCancel(t.Context())
		for _, seconds := range []byte{9, 10, 30} {
			go func() { _, _ = caller.Call(ctx, Request{Header: []byte{seconds}}) }()
			synctest.Wait()
		}
		queued := uplink.GetDeferredBytes()
		cancel()
		synctest.Wait()
		if remaining := uplink.GetDeferredBytes(); queued != 2*size || remaining != 0 {
			t.Errorf("%d bytes were deferred, and %d after cancellation; expected %d and 0", queued, remaining, 2*size)
		}
	})
}

func TestSlowUplinkSendsOneMarkerForThreePackets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, packetCount = 14_000, 60
		peer, _ := connectThroughModem(t, NewUplink(rate), 10*rate)
		time.Sleep(time.Second)
		allocateCallID := func() uint32 {
			peer.mu.Lock()
			defer peer.mu.Unlock()
			return peer.allocateCallIDLocked()
		}
		firstID := allocateCallID()
		_, err := peer.Call(t.Context(), Request{Payload: make([]byte, packetCount*segmentSize)})
		testutil.RequireNoError(t, err)
		// Each marker has a call ID.
		if markerCount := allocateCallID() - firstID - 2; markerCount < packetCount/4 || markerCount > packetCount*2/5 {
			t.Errorf("%d packets had %d markers; expected about a third as many", packetCount, markerCount)
		}
	})
}

// addressedSocket gives a pipe the addresses of a TCP connection.
type addressedSocket struct {
	net.Conn
	local, remote string
}

func (s addressedSocket) LocalAddr() net.Addr  { return &net.TCPAddr{IP: net.ParseIP(s.local)} }
func (s addressedSocket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(s.remote)} }

func TestOnlyConnectionWithinHostIsUnpaced(t *testing.T) {
	const rate = 800_000
	for remoteAddress, isPaced := range map[string]bool{"192.0.2.2": true, "192.0.2.1": false, "127.0.0.2": false, "::1": false} {
		synctest.Test(t, func(t *testing.T) {
			var forwarders sync.WaitGroup
			t.Cleanup(forwarders.Wait)
			uplink, handler := NewUplink(0), CallerFunc(func(context.Context, Request) (Response, error) { return Response{}, nil })
			socket, peerSide := net.Pipe()
			peer := startPlainConn(t, addressedSocket{socket, "192.0.2.1", remoteAddress}, Options{Uplink: uplink})
			_, gatewaySide := startPipeConn(t, Options{Handler: handler})
			forwarders.Go(func() { forwardThroughModem(peerSide, gatewaySide, rate, 0) })
			forwarders.Go(func() { forwardThroughModem(gatewaySide, peerSide, rate, 0) })
			time.Sleep(time.Second)
			if isMeasured := uplink.MeasureCapacity(t.Context()); isMeasured != isPaced {
				t.Fatalf("MeasureCapacity returned %v for a short path to %s; expected %v", isMeasured, remoteAddress, isPaced)
			}
			if isPaced {
				checkPacing(t, peer, rate, 0)
			}
		})
	}
}
