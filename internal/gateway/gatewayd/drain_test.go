package gatewayd

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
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
	for _, test := range []struct{ protocol, method, body string }{{"HTTP/1.1", "GET", ""}, {"HTTP/1.1", "PUT", "body"}, {"HTTP/2.0", "GET", ""}, {"HTTP/2.0", "PUT", "body"}} {
		protocol := test.protocol
		t.Run(protocol+" "+test.method, func(t *testing.T) {
			source := httptest.NewUnstartedServer(nil)
			source.EnableHTTP2 = protocol == "HTTP/2.0"
			source.StartTLS()
			source.Close()
			var state drainState
			handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				body := httpbody.NewReader(writer, request, time.Minute)
				if request.ContentLength != 0 {
					_, _ = io.Copy(io.Discard, body)
					body.Finish(true)
				}
				writer.WriteHeader(http.StatusOK)
				_, _ = io.WriteString(writer, request.Proto)
			})
			server, listener := httpserver.New(httpserver.Config{Handler: state.wrapHandler(handler), TLS: source.TLS}), &countingListener{Listener: openListener(t)}
			served := make(chan error, 1)
			go func() { served <- server.Serve(listener) }()
			sendRequest := func() {
				request, err := http.NewRequestWithContext(t.Context(), test.method, "https://"+listener.Addr().String(), strings.NewReader(test.body))
				testutil.RequireNoError(t, err)
				response, err := source.Client().Do(request)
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
