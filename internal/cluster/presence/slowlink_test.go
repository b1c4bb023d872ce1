package presence

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/cputime"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// socketBufferBytes of a response still arrive after its call was abandoned.
const socketBufferBytes = 256 << 10

// limitedDownlink echoes the payloads of all neighbours through one queue.
type limitedDownlink struct {
	mutex          sync.Mutex
	bytesPerSecond int
	busyUntil      time.Time
	receivedBytes  int
}

func (l *limitedDownlink) Call(ctx context.Context, request link.Request) (link.Response, error) {
	for remaining := len(request.Payload); ; {
		byteCount := min(remaining, socketBufferBytes)
		if !syncutil.Sleep(ctx, l.enqueueBytes(byteCount)+time.Millisecond) {
			return link.Response{}, ctx.Err()
		}
		if remaining -= byteCount; remaining == 0 {
			return link.Response{}, nil
		}
	}
}

// enqueueBytes returns the time until the bytes have arrived. An idle link passes a small exchange as a burst.
func (l *limitedDownlink) enqueueBytes(byteCount int) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if earliest := time.Now().Add(-4 * smallExchangeBytes * time.Second / time.Duration(l.bytesPerSecond)); l.busyUntil.Before(earliest) {
		l.busyUntil = earliest
	}
	l.busyUntil, l.receivedBytes = l.busyUntil.Add(time.Duration(byteCount)*time.Second/time.Duration(l.bytesPerSecond)), l.receivedBytes+byteCount
	return max(time.Until(l.busyUntil), 0)
}

// setRate returns the bytes since its previous call.
func (l *limitedDownlink) setRate(bytesPerSecond int) (receivedBytes int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	receivedBytes, l.receivedBytes, l.bytesPerSecond = l.receivedBytes, 0, bytesPerSecond
	return receivedBytes
}

func TestSlowGatewayLeavesMostOfItsLinkToClients(t *testing.T) {
	var symptom error
	synctest.Test(t, func(t *testing.T) {
		const fastBytesPerSecond, slowBytesPerSecond, measuredSeconds = 1 << 30, 5_000_000 / 8, 120
		downlink := &limitedDownlink{bytesPerSecond: fastBytesPerSecond}
		view, neighbours := newUnwatchedView(makeAddresses(2), nil)
		for _, neighbour := range neighbours {
			neighbour.caller = downlink
			neighbour.observation.Store(uint32(observationSettled))
		}
		view.selectNeighbours(neighbours)
		go view.MonitorLoad(t.Context(), nil, func() cputime.Sample { return cputime.Sample{} }, func() bool { return false })
		countSlowSeconds := func(seconds int) (slowCount int) {
			for range seconds {
				view.RecordActivity()
				if time.Sleep(time.Second); view.IsSlow() {
					slowCount++
				}
			}
			return slowCount
		}
		countSlowSeconds(10)
		downlink.setRate(slowBytesPerSecond)
		countSlowSeconds(90)
		downlink.setRate(slowBytesPerSecond)
		if slowCount := countSlowSeconds(measuredSeconds); slowCount != measuredSeconds {
			t.Errorf("the gateway was slow for %d of %d seconds; expected all", slowCount, measuredSeconds)
		}
		if percent := 100 * downlink.setRate(fastBytesPerSecond) / (measuredSeconds * slowBytesPerSecond); percent > 25 {
			symptom = fmt.Errorf("the gateway's own measurements took %d%% of its link; expected at most 25%%", percent)
		}
		if countSlowSeconds(30); view.IsSlow() {
			t.Error("the gateway is still slow after its link has recovered")
		}
	})
	testutil.ExpectFailure(t, "a slow gateway's own speed tests take most of its link", symptom)
}
