package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/testutil"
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
	_, err := client.Get(ctx, testHash, io.Discard)
	if err != nil && !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	testutil.ExpectIntermittentFailure(t, "the client waits without end for one stuck request to a live gateway", err)
}
