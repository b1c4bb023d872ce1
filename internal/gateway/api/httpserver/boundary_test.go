package httpserver

import (
	"bytes"
	"fmt"
	"net/http"
	"strconv"
	"testing"
)

// Each range of sizes also covers the bodies that reach a limit only with their header, chunk framing or TLS overhead.
func TestBodiesAtBufferBoundariesAreIntact(t *testing.T) {
	const maxOverheadBytes, tlsRecordBytes = 400, 16 << 10
	content := makeContent(2*heldBufferBytes + 1)
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		size, _ := strconv.Atoi(query.Get("size"))
		writer.Header().Set("X-Writer", fmt.Sprintf("%T", writer))
		if query.Get("chunked") != "true" {
			writer.Header().Set("Content-Length", strconv.Itoa(size))
		}
		_, _ = writer.Write(content[:size])
	})
	runWithAndWithoutTLS(t, func(t *testing.T, isSecure bool) {
		conn := startServer(t, Config{Handler: handler}, isSecure).dialReadLoop()
		for _, limit := range []int{maxBufferedBytes, tlsRecordBytes, heldBufferBytes, 2 * heldBufferBytes} {
			for size := limit - maxOverheadBytes; size <= limit+1; size++ {
				for _, isChunked := range []bool{false, true} {
					conn.sendRead(fmt.Sprintf("/?size=%d&chunked=%t", size, isChunked))
					response, body := conn.receive("GET", 200)
					if writerType := response.Header.Get("X-Writer"); !bytes.Equal(body, content[:size]) || response.Close || writerType != "*httpserver.response" {
						t.Fatalf("the %d-byte body (chunked: %t) returned %d bytes from %s with Close %t; expected equal bytes from the read loop",
							size, isChunked, len(body), writerType, response.Close)
					}
				}
			}
		}
	})
}
