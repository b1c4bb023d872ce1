package readproxy

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// mockTarget serves a read. During pause, its gateway answers no search. If the request is cancelled, it stays paused.
type mockTarget func(writer http.ResponseWriter, pause func(time.Duration))

func serveContent(writer http.ResponseWriter, _ func(time.Duration)) { fmt.Fprint(writer, "content") }
func pauseGateway(_ http.ResponseWriter, pause func(time.Duration))  { pause(time.Hour) }
func resetConnection(http.ResponseWriter, func(time.Duration))       { panic(http.ErrAbortHandler) }
func refuseRead(writer http.ResponseWriter, _ func(time.Duration)) {
	writer.WriteHeader(http.StatusServiceUnavailable)
}

// readThroughTargets returns the body of one proxied read. The gateways answer searches in the order of targets.
func readThroughTargets(t *testing.T, targets []mockTarget) string {
	recorder := httptest.NewRecorder()
	serveThroughTargets(t, targets, recorder)
	return recorder.Body.String()
}

func serveThroughTargets(t *testing.T, targets []mockTarget, client http.ResponseWriter) {
	directory, muxes, listeners := &wire.Directory{}, map[string]*link.Mux{}, map[string]net.Listener{}
	for index, serve := range targets {
		address, isPaused := fmt.Sprintf("gateway-%d:1", index), &atomic.Bool{}
		directory.GatewayAddresses, muxes[address], listeners[address] = append(directory.GatewayAddresses, address), link.NewMux(), testutil.NewPipeListener()
		wire.GetGatewayIdentity.Handle(muxes[address], func(ctx context.Context, _ *wire.Empty) (*wire.GatewayIdentity, error) {
			if time.Sleep(time.Duration(index) * time.Millisecond); isPaused.Load() {
				<-ctx.Done()
			}
			return describeSuitableGateway(), ctx.Err()
		})
		server := &httptest.Server{Listener: listeners[address], Config: &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			serve(writer, func(duration time.Duration) {
				isPaused.Store(true)
				isPaused.Store(!syncutil.Sleep(request.Context(), duration))
			})
		})}}
		server.Start()
		t.Cleanup(server.Close)
	}
	proxy := &Proxy{
		config: Config{
			IsConfirmed: func() bool { return false }, GetDirectory: func() *wire.Directory { return directory },
			GetGateway: func(address string) link.Caller { return muxes[address] }, Logger: slog.New(slog.DiscardHandler),
		},
		transport: &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return testutil.DialListener(ctx, listeners[address])
		}},
	}
	t.Cleanup(func() {
		proxy.Close()
		time.Sleep(searchTimeout)
	})
	local := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "local") })
	proxy.Wrap(EndpointS3, local, func(*http.Request) bool { return true }).ServeHTTP(client, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
}

func TestProxiedReadOutlastsFailedTargets(t *testing.T) {
	pauseInBody := func(duration time.Duration) mockTarget {
		return func(writer http.ResponseWriter, pause func(time.Duration)) {
			writer.Header().Set("Content-Length", "8")
			fmt.Fprint(writer, "head")
			_ = http.NewResponseController(writer).Flush()
			pause(duration)
			fmt.Fprint(writer, "tail")
		}
	}
	pauseBriefly := func(writer http.ResponseWriter, pause func(time.Duration)) {
		pause(5 * time.Second)
		fmt.Fprint(writer, "resumed")
	}
	verifySlowly := func(writer http.ResponseWriter, _ func(time.Duration)) {
		time.Sleep(time.Minute)
		fmt.Fprint(writer, "verified")
	}
	for name, test := range map[string]struct {
		targets     []mockTarget
		expected    string
		maxDuration time.Duration
	}{
		"paused":                     {[]mockTarget{pauseGateway, serveContent}, "content", time.Second},
		"paused, reset and refusing": {[]mockTarget{pauseGateway, resetConnection, refuseRead, serveContent}, "content", time.Second},
		"two refusing":               {[]mockTarget{refuseRead, refuseRead, serveContent}, "local", time.Second},
		"all paused":                 {[]mockTarget{pauseGateway, pauseGateway}, "local", 15 * time.Second},
		"only one, paused briefly":   {[]mockTarget{pauseBriefly}, "resumed", 5 * time.Second},
		"slow but responsive":        {[]mockTarget{verifySlowly, serveContent}, "verified", time.Minute},
		"paused briefly in the body": {[]mockTarget{pauseInBody(5 * time.Second), serveContent}, "headtail", 5 * time.Second},
		"paused in the body":         {[]mockTarget{pauseInBody(time.Hour), serveContent}, "head", 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				if body := readThroughTargets(t, test.targets); body != test.expected || time.Since(startTime) > test.maxDuration {
					t.Errorf("the body is %q after %v; expected %q within %v", body, time.Since(startTime), test.expected, test.maxDuration)
				}
			})
		})
	}
}

// slowClient takes writeTime for each write, and records when it was first flushed.
type slowClient struct {
	*httptest.ResponseRecorder
	writeTime time.Duration
	flushedAt time.Time
}

func (c *slowClient) Write(data []byte) (int, error) {
	time.Sleep(c.writeTime)
	return c.ResponseRecorder.Write(data)
}

func (c *slowClient) Flush() {
	if c.flushedAt.IsZero() && c.Body.Len() > 0 {
		c.flushedAt = time.Now()
	}
}

func TestWaitForSlowClientIsNoSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := &slowClient{ResponseRecorder: httptest.NewRecorder(), writeTime: 2 * maxSilence}
		// The gateway answers no search any more, like one that has exited, and its socket delivers the rest.
		serveThroughTargets(t, []mockTarget{func(writer http.ResponseWriter, pause func(time.Duration)) {
			writer.Header().Set("Content-Length", "8")
			fmt.Fprint(writer, "head")
			_ = http.NewResponseController(writer).Flush()
			pause(2 * maxSilence)
			fmt.Fprint(writer, "tail")
		}}, client)
		if body := client.Body.String(); body != "headtail" {
			t.Errorf("the body is %q; expected headtail", body)
		}
	})
}

func TestDownloadPageIsStreamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, startTime := &slowClient{ResponseRecorder: httptest.NewRecorder()}, time.Now()
		serveThroughTargets(t, []mockTarget{func(writer http.ResponseWriter, _ func(time.Duration)) {
			writer.Header().Set("Content-Type", "text/html; charset=utf-8")
			fmt.Fprint(writer, "progress")
			_ = http.NewResponseController(writer).Flush()
			time.Sleep(time.Hour)
		}}, client)
		if client.flushedAt.IsZero() || client.flushedAt.Sub(startTime) >= time.Hour {
			t.Errorf("the page's start was flushed at %v; expected that before its end", client.flushedAt)
		}
	})
}
