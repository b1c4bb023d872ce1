package httpserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// newHandler serves /special with special, and other paths with serveContent.
func newHandler(special http.HandlerFunc) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/special", special)
	mux.HandleFunc("/", serveContent)
	return mux
}

func receiveValue[Value any](t *testing.T, channel <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		t.Fatal("the channel received no value")
	}
	return value
}

func TestHeaderLimit(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, isSecure bool) {
		server := startServer(t, Config{Handler: newHandler(func(http.ResponseWriter, *http.Request) {})}, isSecure)
		for _, conn := range []testConn{server.dial(), server.dialReadLoop()} {
			const format = "GET /special HTTP/1.1\r\nHost: test\r\nX-Padding: %s\r\n\r\n"
			fmt.Fprintf(conn, format, strings.Repeat("x", maxHeaderBytes-100))
			conn.receive("GET", 200)
			// net/http allows one more buffer of 4 KiB.
			fmt.Fprintf(conn, format, strings.Repeat("x", maxHeaderBytes+4<<10))
			conn.receive("GET", http.StatusRequestHeaderFieldsTooLarge)
		}
	})
}

func TestIncompleteHeaderTimesOut(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, isSecure bool) {
		t.Parallel()
		server := startServer(t, Config{Handler: http.HandlerFunc(serveContent), HeaderTimeout: 2 * time.Second, IdleTimeout: time.Hour}, isSecure)
		conns := []testConn{server.dialReadLoop(), server.dial()}
		for _, conn := range conns {
			fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: test\r\n")
		}
		for _, conn := range conns {
			conn.expectEnd()
		}
	})
}

func TestIdleTimeoutDoesNotLimitRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const idleTimeout = time.Second
		handler := newHandler(func(writer http.ResponseWriter, request *http.Request) {
			time.Sleep(idleTimeout * 3 / 2)
			fmt.Fprint(writer, request.Context().Err())
		})
		conn := startServerOn(t, testutil.NewPipeListener(), Config{Handler: handler, HeaderTimeout: time.Hour, IdleTimeout: idleTimeout}, false).dialReadLoop()
		conn.sendRead("/special")
		if _, body := conn.receive("GET", 200); string(body) != "<nil>" {
			t.Errorf("the request's context ended with %s", body)
		}
		conn.expectEnd()
	})
}

func TestDisconnectCancelsRequest(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, isSecure bool) {
		events := make(chan struct{})
		server := startServer(t, Config{Handler: newHandler(func(writer http.ResponseWriter, request *http.Request) {
			events <- struct{}{}
			<-request.Context().Done()
			events <- struct{}{}
		})}, isSecure)
		for _, pipelined := range []string{"", "GET / HTTP/1.1\r\n"} {
			conn := server.dialReadLoop()
			conn.sendRead("/special")
			receiveValue(t, events)
			fmt.Fprint(conn, pipelined)
			conn.Close()
			receiveValue(t, events)
		}
	})
}

func TestWriteDeadlineEndsStalledResponse(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, isSecure bool) {
		result := make(chan error)
		startServer(t, Config{Handler: newHandler(func(writer http.ResponseWriter, _ *http.Request) {
			err := http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
			for data := make([]byte, 1<<20); err == nil; {
				_, err = writer.Write(data)
			}
			result <- err
		})}, isSecure).dialReadLoop().sendRead("/special")
		if err := receiveValue(t, result); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("Write returned %v; expected a timeout", err)
		}
	})
}

func TestContinueIsSentOnlyWhenBodyIsRead(t *testing.T) {
	conn := startServer(t, Config{Handler: newHandler(http.NotFound)}, false).dialReadLoop()
	const format = "PUT %s HTTP/1.1\r\nHost: test\r\nExpect: 100-continue\r\nContent-Length: 4\r\n\r\n"
	fmt.Fprintf(conn, format, "/")
	conn.receive("PUT", http.StatusContinue)
	fmt.Fprint(conn, "body")
	conn.receive("PUT", 200)
	conn.sendRead("/")
	conn.receive("GET", 200)
	fmt.Fprintf(conn, format, "/special")
	conn.receive("PUT", 404)
}

func TestPanicClosesOnlyItsConnection(t *testing.T) {
	server := startServer(t, Config{Handler: newHandler(func(http.ResponseWriter, *http.Request) { panic("test") })}, false)
	conn := server.dialReadLoop()
	conn.sendRead("/special")
	conn.expectEnd()
	server.dialReadLoop()
}

func TestShutdownWaitsForRequestsUntilItsTimeout(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, isSecure bool) {
		releases := make(chan chan struct{})
		server := startServer(t, Config{Handler: newHandler(func(writer http.ResponseWriter, request *http.Request) {
			release := make(chan struct{})
			releases <- release
			select {
			case <-release:
				_, _ = io.WriteString(writer, "finished")
			case <-request.Context().Done():
				close(release)
			}
		})}, isSecure)
		idle, finishing, stuck := server.dialReadLoop(), server.dialReadLoop(), server.dialReadLoop()
		finishing.sendRead("/special")
		releaseFinishing := receiveValue(t, releases)
		stuck.sendRead("/special")
		cancelledStuck := receiveValue(t, releases)

		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- server.Shutdown(ctx) }()
		idle.expectEnd()
		close(releaseFinishing)
		if response, body := finishing.receive("GET", 200); string(body) != "finished" || !response.Close {
			t.Errorf("the body is %q and Close is %v; expected the whole response and Connection: close", body, response.Close)
		}
		finishing.expectEnd()
		cancel()
		if err := receiveValue(t, result); !errors.Is(err, context.Canceled) {
			t.Errorf("Shutdown returned %v; expected context.Canceled", err)
		}
		stuck.expectEnd()
		receiveValue(t, cancelledStuck)
		testutil.RequireNoError(t, server.Shutdown(t.Context()))
	})
}
