package httpserver

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestConnectionLimitClosesOnlyWaitingConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		handler := newHandler(func(http.ResponseWriter, *http.Request) { <-release })
		server := startServerOn(t, testutil.NewPipeListener(), Config{Handler: handler, MaxConnections: 3, HeaderTimeout: time.Hour, IdleTimeout: time.Hour}, false)
		var busyConns []testConn
		addBusyConn := func() {
			busyConns = append(busyConns, server.dial())
			busyConns[len(busyConns)-1].sendRead("/special")
			synctest.Wait()
		}
		addBusyConn()
		unfinished := server.dial()
		fmt.Fprint(unfinished, "GET / HTTP/1.1\r\n")
		time.Sleep(time.Second)
		idle := server.dialReadLoop()
		for _, victim := range []testConn{unfinished, idle} {
			ended := make(chan error, 1)
			go func() { _, err := io.ReadAll(victim); ended <- err }()
			synctest.Wait()
			addBusyConn()
			if err := <-ended; err != nil {
				t.Errorf("the longest waiting connection returned %v; expected its end", err)
			}
		}
		refused, err := testutil.DialListener(t.Context(), server.listener)
		testutil.RequireNoError(t, err)
		if _, err := io.WriteString(refused, "GET"); err == nil {
			t.Error("the server read from a connection above MaxConnections")
		}
		close(release)
		for _, conn := range busyConns {
			conn.receive("GET", 200)
			conn.Close()
		}
		synctest.Wait()
		server.dialReadLoop()
	})
}

func TestClosedConnectionsLeaveTheTable(t *testing.T) {
	server := startServer(t, Config{Handler: http.HandlerFunc(serveContent)}, true)
	server.dial().Close()
	server.dialReadLoop().Close()
	transport := &http.Transport{TLSClientConfig: server.clientTLS.Clone(), ForceAttemptHTTP2: true, DisableKeepAlives: true}
	for scheme, expected := range map[string]string{"https": "HTTP/2.0 200", "http": "HTTP/1.0 400"} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, scheme+"://"+server.listener.Addr().String(), nil)
		testutil.RequireNoError(t, err)
		response, err := transport.RoundTrip(request)
		testutil.RequireNoError(t, err)
		response.Body.Close()
		if actual := fmt.Sprint(response.Proto, " ", response.StatusCode); actual != expected {
			t.Errorf("the answer over %s is %s; expected %s", scheme, actual, expected)
		}
	}
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(time.Millisecond) {
		server.connections.mutex.Lock()
		count := len(server.connections.entries)
		server.connections.mutex.Unlock()
		if count == 0 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("the table has %d connections; expected 0", count)
		}
	}
}
