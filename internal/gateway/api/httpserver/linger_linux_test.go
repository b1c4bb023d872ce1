package httpserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// lingerContentBytes fits in the server's send buffer, and not in the client's receive buffer.
const lingerContentBytes = 200_000

// bufferSettingListener gives each socket a send buffer of a known size.
type bufferSettingListener struct{ net.Listener }

func (l bufferSettingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		err = conn.(*net.TCPConn).SetWriteBuffer(lingerContentBytes)
	}
	return conn, err
}

// startLingerServer also returns a function that waits until the handler has written its response to the socket.
func startLingerServer(t *testing.T, idleTimeout time.Duration) (server testServer, waitForHandler func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	var hasWritten atomic.Bool
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		serveContent(writer, request)
		hasWritten.Store(http.NewResponseController(writer).Flush() == nil)
	})
	server = startServerOn(t, bufferSettingListener{listener}, Config{Handler: handler, IdleTimeout: idleTimeout}, true)
	return server, func() { testutil.WaitUntil(t, "the handler has written its response", hasWritten.Load) }
}

// requestOverHTTP2 returns a function that reads the response, and sends a frame before each read, as flow control does.
func requestOverHTTP2(server testServer, path string) (receive func() []byte) {
	conn, block := server.dialHTTP2(), &bytes.Buffer{}
	server.t.Cleanup(func() { conn.Close() })
	framer, encoder := http2.NewFramer(conn, conn), hpack.NewEncoder(block)
	for _, field := range [][2]string{{":method", "GET"}, {":scheme", "https"}, {":authority", "test"}, {":path", path}} {
		testutil.RequireNoError(server.t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	_, err := io.WriteString(conn, http2.ClientPreface)
	testutil.RequireNoError(server.t, errors.Join(err, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20}),
		framer.WriteWindowUpdate(0, 1<<20), framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true})))
	return func() (body []byte) {
		// This client stays open, so only its acknowledgement of the PING lets the server finish early.
		for framer.WriteWindowUpdate(0, 1) == nil {
			frame, err := framer.ReadFrame()
			if data, isData := frame.(*http2.DataFrame); isData {
				body = append(body, data.Data()...)
			} else if ping, isPing := frame.(*http2.PingFrame); err != nil || isPing && framer.WritePing(true, ping.Data) == nil {
				break
			}
		}
		return body
	}
}

func requestOverHTTP1(protocol, header string) func(testServer, string) func() []byte {
	return func(server testServer, path string) func() []byte {
		conn := server.dial()
		fmt.Fprintf(conn, "GET %s %s\r\nHost: test\r\n%s\r\n", path, protocol, header)
		return func() []byte {
			defer conn.Close()
			_, body := conn.receive("GET", http.StatusOK)
			return body
		}
	}
}

func TestResponseInSocketOutlastsDrainAndIdleTimeout(t *testing.T) {
	const proxyHeader = "X-Forwarded-For: 192.0.2.1\r\n"
	for name, test := range map[string]struct {
		sendRequest func(testServer, string) func() []byte
		size        int
	}{
		"read loop": {requestOverHTTP1("HTTP/1.1", ""), lingerContentBytes},
		"net/http":  {requestOverHTTP1("HTTP/1.1", "Connection: close\r\n"), lingerContentBytes},
		"HTTP/1.0":  {requestOverHTTP1("HTTP/1.0", ""), lingerContentBytes},
		"HTTP/2":    {requestOverHTTP2, lingerContentBytes},
		// The client's kernel acknowledges all of this response.
		"proxy": {requestOverHTTP1("HTTP/1.1", proxyHeader), 100},
	} {
		for _, idleTimeout := range []time.Duration{time.Hour, time.Second} {
			t.Run(fmt.Sprint(name, " ", idleTimeout), func(t *testing.T) {
				t.Parallel()
				server, waitForHandler := startLingerServer(t, idleTimeout)
				receive := test.sendRequest(server, fmt.Sprint("/?size=", test.size))
				waitForHandler()
				if idleTimeout == time.Second {
					time.Sleep(3 * time.Second) // The client is slow for longer than the server's timeouts.
				}
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				defer cancel()
				if err := server.Drain(ctx); !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("Drain returned %v before the client had read the response; expected it to wait", err)
				}
				// The port is still open, for the health checks of a balancer.
				probe := server.dial()
				probe.sendRead("/")
				probe.receive("GET", http.StatusOK)
				if body := receive(); !bytes.Equal(body, makeContent(test.size)) {
					t.Errorf("the body has %d bytes; expected the content's %d", len(body), test.size)
				}
				ctx, cancel = context.WithTimeout(t.Context(), testTimeout)
				defer cancel()
				testutil.RequireNoError(t, server.Drain(ctx))
			})
		}
	}
}

func TestAbortedResponseToHTTP10DoesNotLookComplete(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, isSecure bool) {
		server := startServer(t, Config{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.WriteString(writer, "the start of a backup")
			if _ = http.NewResponseController(writer).Flush(); request.URL.Path == "/abort" {
				panic(http.ErrAbortHandler)
			}
		})}, isSecure)
		for path, isAborted := range map[string]bool{"/abort": true, "/": false} {
			conn := server.dial()
			fmt.Fprintf(conn, "POST %s HTTP/1.0\r\nContent-Length: 0\r\n\r\n", path)
			if _, err := io.ReadAll(conn); (err != nil) != isAborted {
				t.Errorf("the response to %s ended with the error %v; expected one only after an abort", path, err)
			}
		}
	})
}
