package load

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/lab/httpconn"
)

func TestFailureKeepsConnectionsThatHaveAnsweredSince(t *testing.T) {
	var connectionCount, failureCount atomic.Int64
	var pool *gatewayPool
	deadline := time.Now().Add(time.Minute)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/healthz" && failureCount.Add(1) == 1 {
			isHealthy(pool, deadline)
			panic(http.ErrAbortHandler)
		}
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	pool, err := newGatewayPool("http://"+server.Listener.Addr().String(), "")
	testutil.RequireNoError(t, err)
	server.Start()
	defer server.Close()
	defer pool.closeIdleConnections()
	var g Generator
	g.healthyPools.Store(&[]*gatewayPool{pool})
	retried, err := g.sendWithRetry(&request{method: http.MethodGet, path: "/", handleResponse: func(*httpconn.Response) error { return nil }}, deadline, nil)
	if !retried || err != nil || connectionCount.Load() != 2 {
		t.Errorf("retried is %v, the error %v and the count of connections %d; expected a retry on the second one", retried, err, connectionCount.Load())
	}
}
