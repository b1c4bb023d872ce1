package client

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

func TestStuckRequestOnALiveGatewayIsRepeated(t *testing.T) {
	const maxProbeCount = 20
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var probeCount, readCount atomic.Int32
	client := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Path == "/healthz":
			if probeCount.Add(1) == maxProbeCount {
				cancel()
			}
		case readCount.Add(1) == 1:
			<-request.Context().Done()
		default:
			serveFile(writer, request)
		}
	})
	client.options.ProbeInterval = 50 * time.Millisecond
	if _, err := client.Get(ctx, testHash, io.Discard); err != nil {
		t.Fatal(err)
	}
}

func TestSlowRequestSucceedsAfterItsTimeouts(t *testing.T) {
	var readCount atomic.Int32
	var client *Client
	client = newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/healthz" {
			return
		}
		readCount.Add(1)
		select {
		case <-request.Context().Done():
		case <-time.After(5 * stuckIntervals * client.options.ProbeInterval):
			serveFile(writer, request)
		}
	}, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) })
	client.options.ProbeInterval = 20 * time.Millisecond
	if _, err := client.Stat(t.Context(), testHash); err != nil {
		t.Fatalf("after %d requests: %v", readCount.Load(), err)
	}
}
