package client

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// runWithFakeClock passes test a client whose gateways answer every probe, and a context that ends after an hour.
// The first request goes to the first handler.
func runWithFakeClock(t *testing.T, handlers []http.HandlerFunc, test func(context.Context, *testing.T, *Client)) {
	synctest.Test(t, func(t *testing.T) {
		listeners := map[string]net.Listener{}
		options := Options{HTTPClient: &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return testutil.DialListener(ctx, listeners[address])
		}}}}
		for index, handler := range handlers {
			address, listener := fmt.Sprintf("gateway-%d.test:80", index), testutil.NewPipeListener()
			listeners[address], options.Gateways = listener, append(options.Gateways, "http://"+address)
			mux := http.NewServeMux()
			mux.Handle("/", handler)
			mux.HandleFunc("/healthz", func(http.ResponseWriter, *http.Request) {})
			server := &http.Server{Handler: mux}
			go func() { _ = server.Serve(listener) }()
			t.Cleanup(func() { _ = server.Close() })
		}
		client, err := New(options)
		testutil.RequireNoError(t, err)
		defer client.Close()
		client.nextIndex.Store(uint64(len(handlers) - 1))
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		test(ctx, t, client)
	})
}

func TestStuckRequestOnALiveGatewayIsRepeated(t *testing.T) {
	var readCount atomic.Int32
	runWithFakeClock(t, []http.HandlerFunc{func(writer http.ResponseWriter, request *http.Request) {
		if readCount.Add(1) == 1 {
			<-request.Context().Done()
			return
		}
		serveFile(writer, request)
	}}, func(ctx context.Context, t *testing.T, client *Client) {
		startedAt := time.Now()
		_, err := client.Get(ctx, testHash, io.Discard)
		testutil.RequireNoError(t, err)
		if intervalCount := time.Since(startedAt) / client.options.ProbeInterval; intervalCount < 15 || intervalCount >= 20 {
			t.Errorf("the read took %d probe intervals; expected 15 to 19", intervalCount)
		}
	})
}

// The default timeouts are 45, 90, 180 and 360 s.
func TestSlowRequestSucceedsAfterItsTimeouts(t *testing.T) {
	runWithFakeClock(t, []http.HandlerFunc{
		func(writer http.ResponseWriter, request *http.Request) {
			select {
			case <-request.Context().Done():
			case <-time.After(225 * time.Second):
				serveFile(writer, request)
			}
		},
		func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) },
	}, func(ctx context.Context, t *testing.T, client *Client) {
		_, err := client.Stat(ctx, testHash)
		testutil.RequireNoError(t, err)
	})
}

func TestUploadToSlowPeersIsNotRepeated(t *testing.T) {
	const storeSeconds = 100
	var uploadCount atomic.Int32
	runWithFakeClock(t, []http.HandlerFunc{func(writer http.ResponseWriter, request *http.Request) {
		uploadCount.Add(1)
		// The small response stays in the server's buffer until the handler returns.
		serveFile(writer, request)
		select {
		case <-request.Context().Done():
		case <-time.After(storeSeconds * time.Second):
		}
	}}, func(ctx context.Context, t *testing.T, client *Client) {
		if _, err := client.PutBytes(ctx, make([]byte, storeSeconds*minStoreRate)); err != nil || uploadCount.Load() != 1 {
			t.Errorf("the upload returned %v after %d requests; expected success after 1", err, uploadCount.Load())
		}
	})
}
