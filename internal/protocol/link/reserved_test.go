package link

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// trafficSource is callers that repeat one request on one connection.
type trafficSource struct {
	connectionIndex, responseSize int
	deadlineMs                    int32
	isBackground, isReserved      bool
}

// measureShares saturates an uplink in virtual time, and returns each source's share of the delivered bytes.
func measureShares(t *testing.T, rate int64, sources ...trafficSource) (shares []float64) {
	uplink, payload := NewFixedUplink(rate), generateBytes(1, 1<<20)
	handler := CallerFunc(func(_ context.Context, request Request) (Response, error) {
		source := sources[request.Header[0]]
		return Response{Payload: payload[:source.responseSize], schedule: parseSchedule(testRequest{deadlineMs: source.deadlineMs})}, nil
	})
	var callers [3]*Conn
	for index := range callers {
		_, remote := startPipeConn(t, Options{Uplink: uplink, Handler: handler})
		callers[index] = startPlainConn(t, remote, Options{})
	}
	const totalBytes = 12 << 20
	ctx, cancel := context.WithTimeout(t.Context(), totalBytes*time.Second/time.Duration(rate))
	defer cancel()
	deliveredBytes := make([]atomic.Int64, len(sources))
	var workers sync.WaitGroup
	for index, source := range sources {
		for range 4 {
			workers.Go(func() {
				request := Request{Header: []byte{byte(index)}, Background: source.isBackground, IsReserved: source.isReserved}
				for {
					response, err := callers[source.connectionIndex].Call(ctx, request)
					if err != nil {
						return
					}
					if !bytes.Equal(response.Payload, payload[:source.responseSize]) || response.IsReserved != source.isReserved {
						t.Errorf("source %d got other bytes, or IsReserved %v", index, response.IsReserved)
					}
					deliveredBytes[index].Add(int64(source.responseSize))
				}
			})
		}
	}
	workers.Wait()
	for index := range sources {
		shares = append(shares, float64(deliveredBytes[index].Load())/totalBytes)
	}
	return shares
}

func TestReservedAndForegroundResponsesKeepTheirShares(t *testing.T) {
	for _, rate := range []int64{100e3, 10e6} {
		for _, deadlineMs := range []int32{0, 1000, 120_000, -50_000} {
			for _, connectionIndexes := range [][2]int{{0, 0}, {0, 1}, {1, 2}} {
				t.Run(fmt.Sprint(rate, deadlineMs, connectionIndexes), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						shares := measureShares(t, rate, trafficSource{responseSize: 100_000, isReserved: true},
							trafficSource{connectionIndex: connectionIndexes[0], responseSize: 100_000, deadlineMs: deadlineMs},
							trafficSource{connectionIndex: connectionIndexes[1], responseSize: 20_000, deadlineMs: deadlineMs})
						if shares[0] < 0.75 || shares[1]+shares[2] < 0.17 {
							t.Errorf("the shares are %.3f; expected 0.8 for the first, and 0.2 for the others together", shares)
						}
					})
				})
			}
		}
	}
}

func TestBackgroundResponsesGetSmallShareBesideReservedOnes(t *testing.T) {
	// The background responses share the lane of the reserved ones, only their connection, or only the uplink.
	for _, background := range []trafficSource{{responseSize: 100_000}, {responseSize: 20_000}, {connectionIndex: 1, responseSize: 100_000}} {
		synctest.Test(t, func(t *testing.T) {
			background.isBackground = true
			if shares := measureShares(t, 1e6, trafficSource{responseSize: 100_000, isReserved: true}, background); shares[0] < 0.88 || shares[1] < 0.03 {
				t.Errorf("with %+v, the shares are %.3f; expected 16 to 1", background, shares)
			}
		})
	}
}

func TestUnpacedQueueGivesReservedMessagesTheirShare(t *testing.T) {
	var queue sendQueue
	reserved, foreground := newTestMessage(1, true, make([]byte, 8<<20)), newTestMessage(2, false, make([]byte, 8<<20))
	reserved.isReserved = true
	queue.push(foreground)
	for queue.push(reserved); reserved.isQueued; {
		queue.fill(new(batch), maxBatchSize, true, func(*message) {})
	}
	if ratio := float64(reserved.sentSize) / float64(foreground.sentSize); ratio < 0.9*ReservedWeight || ratio > 1.1*ReservedWeight {
		t.Errorf("%d reserved and %d foreground bytes were sent", reserved.sentSize, foreground.sentSize)
	}
}

func TestReservedResponseOvertakesPartlySentOneOfItsLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate = 100_000
		payload := generateBytes(1, 10*rate)
		_, remote := startPipeConn(t, Options{Uplink: NewFixedUplink(rate), Handler: CallerFunc(func(context.Context, Request) (Response, error) {
			return Response{Payload: payload}, nil
		})})
		caller := startPlainConn(t, remote, Options{})
		var background sync.WaitGroup
		background.Go(func() {
			if response, err := caller.Call(t.Context(), Request{Background: true}); err != nil || !bytes.Equal(response.Payload, payload) {
				t.Errorf("the overtaken call returned %d bytes and %v; expected its payload", len(response.Payload), err)
			}
		})
		time.Sleep(time.Second)
		start := time.Now()
		_, err := caller.Call(t.Context(), Request{IsReserved: true})
		if err != nil || time.Since(start) > 11*time.Second {
			t.Errorf("the reserved call returned %v after %v of virtual time; expected 10s", err, time.Since(start))
		}
		background.Wait()
	})
}

func TestReservedRequestIsAdmittedBeyondLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, remote := startPipeConn(t, Options{MaxConcurrentRequests: 1, Handler: CallerFunc(func(ctx context.Context, _ Request) (Response, error) {
			if !IsReservedCall(ctx) {
				<-ctx.Done()
			}
			return Response{}, nil
		})})
		caller := startPlainConn(t, remote, Options{})
		go func() { _, _ = caller.Call(t.Context(), Request{}) }()
		synctest.Wait()
		_, err := caller.Call(t.Context(), Request{})
		requireCode(t, err, CodeOverloaded)
		_, err = caller.Call(t.Context(), Request{IsReserved: true})
		testutil.RequireNoError(t, err)
		// This handler forwards nothing, like a gateway whose peer ignores the flag.
		if response, err := caller.Call(t.Context(), Request{IsReserved: true, Target: 9}); err != nil || response.IsReserved {
			t.Errorf("the forwarded call returned %v and IsReserved %v; expected neither", err, response.IsReserved)
		}
	})
}
