package httpserver

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func (s testServer) dialHTTP2() *tls.Conn {
	socket, err := testutil.DialListener(s.t.Context(), s.listener)
	testutil.RequireNoError(s.t, err)
	testutil.RequireNoError(s.t, socket.SetDeadline(time.Now().Add(testTimeout)))
	return tls.Client(socket, &tls.Config{RootCAs: s.clientTLS.RootCAs, ServerName: "example.com", NextProtos: []string{"h2"}})
}

// The client refuses frames above the default size, and opens a window only once the server has used all of it.
func TestHTTP2RespectsFrameSizeAndWindows(t *testing.T) {
	const maxFrameBytes, defaultWindowBytes = 16 << 10, 65535
	server := startServer(t, Config{Handler: http.HandlerFunc(serveContent)}, true)
	rapid.Check(t, func(r *rapid.T) {
		requireNoError := func(err error) {
			if err != nil {
				r.Fatal(err)
			}
		}
		windowBytes := rapid.SampledFrom([]uint32{1000, maxFrameBytes, defaultWindowBytes, 1 << 17, 6 << 20}).Draw(r, "window")
		sizes := rapid.SliceOfN(rapid.OneOf(rapid.IntRange(0, 600_000), rapid.Just(3*maxFrameBytes)), 1, 3).Draw(r, "sizes")
		settings := []http2.Setting{{ID: http2.SettingInitialWindowSize, Val: windowBytes}}
		if rapid.Bool().Draw(r, "statesFrameSize") {
			settings = slices.Insert(settings, 0, http2.Setting{ID: http2.SettingMaxFrameSize, Val: maxFrameBytes})
		}
		conn := server.dialHTTP2()
		defer conn.Close()
		framer := http2.NewFramer(conn, conn)
		framer.SetMaxReadFrameSize(maxFrameBytes)
		framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
		_, err := io.WriteString(conn, http2.ClientPreface)
		requireNoError(err)
		requireNoError(framer.WriteSettings(settings...))
		requireNoError(framer.WriteWindowUpdate(0, 15<<20))
		bodies := map[uint32][]byte{}
		for index, size := range sizes {
			var block bytes.Buffer
			encoder := hpack.NewEncoder(&block)
			encoder.SetMaxDynamicTableSizeLimit(0)
			for _, field := range [][2]string{{":method", "GET"}, {":scheme", "https"}, {":authority", "test"}, {":path", fmt.Sprint("/?size=", size)}} {
				requireNoError(encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
			}
			requireNoError(framer.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*index + 1), BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true}))
		}
		for endedCount := 0; endedCount < len(sizes); {
			frame, err := framer.ReadFrame()
			requireNoError(err)
			id := frame.Header().StreamID
			switch frame := frame.(type) {
			case *http2.MetaHeadersFrame:
				if !slices.Contains(frame.Fields, hpack.HeaderField{Name: "x-secure", Value: "true"}) {
					r.Fatalf("the request lacked its TLS state: %v", frame.Fields)
				}
			case *http2.DataFrame:
				usedBytes := len(bodies[id])%int(windowBytes) + len(frame.Data())
				if bodies[id] = append(bodies[id], frame.Data()...); usedBytes > int(windowBytes) {
					r.Fatalf("stream %d has used %d bytes of a window of %d", id, usedBytes, windowBytes)
				} else if usedBytes == int(windowBytes) {
					requireNoError(framer.WriteWindowUpdate(id, windowBytes))
				}
			}
			if id > 0 && frame.Header().Flags.Has(http2.FlagDataEndStream) {
				if endedCount++; !bytes.Equal(bodies[id], makeContent(sizes[id/2])) {
					r.Fatalf("stream %d ended with %d bytes, which are not the content of %d", id, len(bodies[id]), sizes[id/2])
				}
			}
		}
	})
}

func TestConnectionSpeaksOnlyItsNegotiatedProtocol(t *testing.T) {
	handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			t.Errorf("a request over %s was served", request.Proto)
		}
	})
	conn := startServer(t, Config{Handler: handler}, true).dialHTTP2()
	defer conn.Close()
	_, err := io.WriteString(conn, "GET /a/path/that/fills/the/preface HTTP/1.1\r\nHost: test\r\n\r\n")
	testutil.RequireNoError(t, err)
	if response, _ := io.ReadAll(conn); bytes.HasPrefix(response, []byte("HTTP/1.1 200")) {
		t.Errorf("the response is %q; expected none", response)
	}
	runWithAndWithoutTLS(t, func(t *testing.T, isSecure bool) {
		conn := startServer(t, Config{Handler: handler}, isSecure).dial()
		_, err := io.WriteString(conn, http2.ClientPreface)
		testutil.RequireNoError(t, err)
		if start, err := conn.reader.Peek(len("HTTP/1.1")); string(start) != "HTTP/1.1" {
			t.Errorf("the answer to an HTTP/2 preface begins with %q, %v; expected HTTP/1.1", start, err)
		}
	})
}
