package gatewayd

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpserver"
)

type countingListener struct {
	net.Listener
	acceptCount atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	l.acceptCount.Add(1)
	return conn, err
}

func TestStoppingGatewayEndsConnectionsAfterTheirResponses(t *testing.T) {
	for protocol, usesHTTP2 := range map[string]bool{"HTTP/1.1": false, "HTTP/2.0": true} {
		t.Run(protocol, func(t *testing.T) {
			source := httptest.NewUnstartedServer(nil)
			source.EnableHTTP2 = usesHTTP2
			source.StartTLS()
			source.Close()
			var state drainState
			handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { _, _ = io.WriteString(writer, request.Proto) })
			server, listener := httpserver.New(httpserver.Config{Handler: state.wrapHandler(handler), TLS: source.TLS}), &countingListener{Listener: openListener(t)}
			served := make(chan error, 1)
			go func() { served <- server.Serve(listener) }()
			sendRequest := func() {
				response, err := source.Client().Get("https://" + listener.Addr().String())
				testutil.RequireNoError(t, err)
				defer response.Body.Close()
				if body, err := io.ReadAll(response.Body); err != nil || string(body) != protocol {
					t.Fatalf("the body is %q, with error %v; expected %q", body, err, protocol)
				}
			}
			sendRequest()
			state.isStopping.Store(true)
			if sendRequest(); listener.acceptCount.Load() != 1 {
				t.Errorf("the client opened %d connections; expected that the idle one stays open", listener.acceptCount.Load())
			}
			testutil.WaitUntil(t, "the client has left its first connection", func() bool {
				sendRequest()
				return listener.acceptCount.Load() > 1
			})
			source.Client().CloseIdleConnections()
			testutil.RequireNoError(t, server.Shutdown(t.Context()))
			testutil.RequireNoError(t, <-served)
		})
	}
}
