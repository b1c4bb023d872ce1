package httpserver

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// Allocations stand for CPU time, because their count does not depend on the machine's load.
func TestRefusalOfUploadCostsLikeRefusalOfRead(t *testing.T) {
	conn := startServer(t, Config{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		writer.Header().Set("Content-Length", "0")
		writer.WriteHeader(http.StatusServiceUnavailable)
	})}, false).dial()
	countAllocations := func(request []byte) float64 {
		return testing.AllocsPerRun(200, func() {
			_, err := conn.Write(request)
			testutil.RequireNoError(t, err)
			line, err := conn.reader.ReadSlice('\n')
			if !bytes.HasPrefix(line, []byte("HTTP/1.1 503 ")) {
				t.Fatalf("the status line is %q, and the error %v; expected 503", line, err)
			}
			for len(line) > len("\r\n") {
				line, err = conn.reader.ReadSlice('\n')
				testutil.RequireNoError(t, err)
			}
		})
	}
	const header = " /file HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer token\r\n"
	readCount := countAllocations([]byte("GET" + header + "\r\n"))
	uploadCount := countAllocations([]byte("PUT" + header + "Content-Length: 8000\r\n\r\n" + strings.Repeat("x", 8000)))
	if uploadCount > 1.5*readCount {
		t.Errorf("a refused upload has %v allocations; expected at most 1.5 times a refused read's %v", uploadCount, readCount)
	}
}
