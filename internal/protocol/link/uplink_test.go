package link

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// TestUplink saturates two connections in virtual time, one with foreground and one with background requests.
func TestUplink(t *testing.T) {
	for rate, duration := range map[int64]time.Duration{20e3: 5 * time.Minute, 2.5e6: 10 * time.Second, 100e6: time.Second} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { checkUplink(t, rate, duration) })
		})
	}
}

func checkUplink(t *testing.T, rate int64, duration time.Duration) {
	uplink := NewUplink(rate)
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	payload := make([]byte, rate*int64(duration.Seconds())/400)
	var workers sync.WaitGroup
	var deliveredBytes [2]atomic.Int64
	for index := range deliveredBytes {
		conn, remote := startPipeConn(t, Options{Uplink: uplink, IdleTimeout: time.Second})
		startPlainConn(t, remote, Options{Handler: CallerFunc(func(_ context.Context, request Request) (Response, error) {
			deliveredBytes[index].Add(int64(len(request.Payload)))
			return Response{}, nil
		})})
		for range 8 {
			workers.Go(func() {
				for ctx.Err() == nil && conn.Err() == nil {
					_, _ = conn.Call(ctx, Request{Payload: payload, Background: index == 1})
				}
			})
		}
		workers.Go(func() {
			for range 9 {
				time.Sleep(duration / 10)
				start := time.Now()
				if _, err := conn.Call(ctx, Request{Header: make([]byte, 100)}); err != nil || time.Since(start) > 0 {
					t.Errorf("small call returned %v after %v of virtual time", err, time.Since(start))
				}
			}
		})
	}
	time.Sleep(duration / 2)
	if queued := uplink.GetQueuedBytes(); queued <= 0 || queued > 8*int64(len(payload))+200 {
		t.Errorf("%d bytes are queued by 8 foreground calls of %d bytes", queued, len(payload))
	}
	workers.Wait()

	foreground, background := float64(deliveredBytes[0].Load()), float64(deliveredBytes[1].Load())
	limit := float64(rate) * duration.Seconds()
	t.Logf("payloads used %.1f%% of the rate, %.1f%% of that in the background", (foreground+background)/limit*100, background/(foreground+background)*100)
	if total := foreground + background; total < 0.93*limit || total > limit+2*max(float64(rate)*burstDuration.Seconds(), 2*segmentSize) {
		t.Errorf("delivered %.0f bytes; the limit is %.0f", total, limit)
	}
	if background == 0 || background > foreground/5 {
		t.Errorf("delivered %.0f foreground and %.0f background bytes", foreground, background)
	}
	if queued := uplink.GetQueuedBytes(); queued != 0 {
		t.Errorf("%d bytes are queued after every call has ended", queued)
	}
}

func TestPausedConnectionDoesNotHoldUplink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uplink := NewUplink(100e3)
		paused, _ := startPipeConn(t, Options{Uplink: uplink})
		active, remote := startPipeConn(t, Options{Uplink: uplink})
		startPlainConn(t, remote, Options{Handler: echoHandler})
		go func() { _, _ = paused.Call(t.Context(), Request{Payload: make([]byte, 1<<20)}) }()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), 1100*time.Millisecond)
		defer cancel()
		_, err := active.Call(ctx, Request{Payload: make([]byte, 100e3), Background: true})
		testutil.RequireNoError(t, err)
	})
}

// A 32-bit peer crashed with such a limit; "make test-arm" runs this test there.
func TestUplinkWithHugeLimitSends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, remote := startPipeConn(t, Options{Uplink: NewUplink(10e12)})
		startPlainConn(t, remote, Options{Handler: CallerFunc(func(context.Context, Request) (Response, error) { return Response{}, nil })})
		for range 3 {
			_, err := conn.Call(t.Context(), Request{Payload: make([]byte, 1<<20)})
			testutil.RequireNoError(t, err)
			time.Sleep(time.Second)
		}
	})
}
