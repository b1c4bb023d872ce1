package presence

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestDelayOfAllRoutesCausesFewProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, callInterval, delay = 5000, time.Millisecond, time.Second
		var probeCount atomic.Int64
		caller := link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
			if request.Method == wire.Probe.ID {
				probeCount.Add(1)
			}
			syncutil.Sleep(ctx, delay)
			return link.Response{}, nil
		})
		view := newView(nil, nil)
		defer view.Close()
		view.getDirectRoute = func(peerID uint64) (*RouteMonitor, bool) { return view.NewDirectRoute(peerID, caller, nil), false }
		var calls sync.WaitGroup
		for index := range uint64(callCount) {
			calls.Go(func() { _, _ = view.Route(index+1).Call(t.Context(), link.Request{Method: wire.Read.ID}) }) // It cannot fail.
			time.Sleep(callInterval)
		}
		calls.Wait()
		if time.Sleep(delay); probeCount.Load() > callCount/2 || view.scaleByProbes(delay) != delay {
			t.Errorf("%d late calls caused %d probes, and %d remain; expected at most half, and none", callCount, probeCount.Load(), view.routeProbeCount.Load())
		}
	})
}
