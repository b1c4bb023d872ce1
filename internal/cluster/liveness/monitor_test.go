package liveness

import (
	"context"
	"sync/atomic"
	"testing"

	"go.uber.org/goleak"

	"github.com/selwyn-commons/holdfast/internal/cluster/liveness/livenesstest"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestMonitorProbesDuringBlockedCallAndDetectsPause(t *testing.T) {
	authority, proxy := identity.NewAuthority(crypt.Key{1}), livenesstest.NewProxy(t)
	var probeCount atomic.Int64
	proxy.ServeHandler(t, authority, link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		if request.Method == wire.Probe.ID {
			probeCount.Add(1)
		} else {
			<-ctx.Done()
		}
		return link.Response{}, link.Errorf(link.CodeUnavailable, "an error response")
	}))
	monitor := NewMonitor(livenesstest.NewPool(t, authority).Get(proxy.GetAddress()))
	defer monitor.Close()
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		_, err := monitor.Call(ctx, link.Request{Method: 1})
		result <- err
	}()
	livenesstest.WaitUntil(t, "probes are answered", func() bool { return probeCount.Load() >= 3 && monitor.IsResponsive() })

	proxy.Pause()
	if _, err := monitor.CallUntilStall(t.Context(), link.Request{Method: 1}); IsResponse(err) || link.IsTransportError(err) {
		t.Fatalf("CallUntilStall returned %v; expected a cancellation", err)
	}
	proxy.Resume()
	livenesstest.WaitUntil(t, "the server is responsive again", monitor.IsResponsive)
	cancel()
	if err := <-result; IsResponse(err) {
		t.Fatalf("the cancelled call's result %v counts as a response", err)
	}
}
