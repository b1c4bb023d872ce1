package httpserver

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// formatUnfinishedHeader returns a header of fieldCount fields without its empty line.
func formatUnfinishedHeader(method string, fieldCount int) string {
	return method + " /special HTTP/1.1\r\nHost: test\r\n" + strings.Repeat("A: b\r\n", fieldCount-1)
}

func echoBody(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	_, _ = writer.Write(body)
}

func TestFieldLimit(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, isSecure bool) {
		server := startServer(t, Config{Handler: newHandler(echoBody)}, isSecure)
		for _, dial := range []func() testConn{server.dial, server.dialReadLoop} {
			for _, method := range []string{"GET", "PUT"} {
				for _, oversized := range []string{formatUnfinishedHeader(method, maxHeaderFields+1) + "\r\n", formatUnfinishedHeader(method, 5000)} {
					conn := dial()
					fmt.Fprint(conn, formatUnfinishedHeader(method, maxHeaderFields), "\r\n")
					conn.receive(method, 200)
					fmt.Fprint(conn, oversized)
					conn.receive(method, http.StatusRequestHeaderFieldsTooLarge)
					conn.Close()
				}
			}
		}
	})
}

func FuzzBodyLinesAreNotFields(f *testing.F) {
	for _, repeatCount := range []uint16{0, maxHeaderFields - 2, 1000, 20000} {
		f.Add([]byte("\n"), repeatCount, uint8(3))
	}
	f.Fuzz(func(t *testing.T, pattern []byte, repeatCount uint16, fieldCount uint8) {
		body := bytes.Repeat(pattern[:min(len(pattern), 8)], int(repeatCount))
		request := fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", formatUnfinishedHeader("PUT", max(int(fieldCount), 1)), len(body), body)
		conn := startServerOn(t, testutil.NewPipeListener(), Config{Handler: newHandler(echoBody)}, false).dial()
		const pipelinedCount = 3
		go fmt.Fprint(conn, strings.Repeat(request, pipelinedCount))
		for range pipelinedCount {
			if _, echoed := conn.receive("PUT", 200); !bytes.Equal(echoed, body) {
				t.Fatalf("the handler read %d wrong bytes; expected %d", len(echoed), len(body))
			}
		}
	})
}

func TestLargeUnfinishedHeadersShareOneBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startServerOn(t, testutil.NewPipeListener(), Config{Handler: newHandler(echoBody)}, false)
		header := formatUnfinishedHeader("GET", maxHeaderFields)
		var conns []testConn
		for range sharedHeaderBytes/(len(header)+(maxHeaderFields+1)*fieldOverheadBytes-freeHeaderBytes) + 1 {
			conns = append(conns, server.dial())
			fmt.Fprint(conns[len(conns)-1], header)
			synctest.Wait()
		}
		conns[len(conns)-1].receive("GET", http.StatusServiceUnavailable)
		server.dialReadLoop()
		fmt.Fprint(conns[0], "\r\n")
		conns[0].receive("GET", 200)
		for _, conn := range conns {
			conn.Close()
		}
		if synctest.Wait(); server.headerBytes.Load() != 0 {
			t.Errorf("headerBytes is %d without an unfinished header; expected 0", server.headerBytes.Load())
		}
	})
}
