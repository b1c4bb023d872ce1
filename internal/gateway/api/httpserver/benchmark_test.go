package httpserver

import (
	"fmt"
	"io"
	"net/http"
	"testing"
)

// BenchmarkRead includes the client's time. With uploads, the connection changes owners at every request.
func BenchmarkRead(b *testing.B) {
	content := makeContent(16 << 10)
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			writer.Header().Set("Content-Length", "16384")
			_, _ = writer.Write(content)
		}
	})
	for _, isSecure := range []bool{false, true} {
		for _, methods := range [][]string{{"GET"}, {"GET", "PUT"}} {
			// A read with an Expect header stays in net/http.
			for _, owner := range [][2]string{{"loop", ""}, {"standard", "Expect: 100-continue\r\n"}} {
				b.Run(fmt.Sprintf("TLS=%v/%v/%s", isSecure, methods, owner[0]), func(b *testing.B) {
					conn := startServer(b, Config{Handler: handler}, isSecure).dial()
					for b.ReportAllocs(); b.Loop(); {
						for _, method := range methods {
							fmt.Fprintf(conn, "%s / HTTP/1.1\r\nHost: test\r\n%s\r\n", method, owner[1])
							response, err := http.ReadResponse(conn.reader, nil)
							if err != nil || response.StatusCode != http.StatusOK {
								b.Fatal(response, err)
							}
							_, _ = io.Copy(io.Discard, response.Body)
						}
					}
				})
			}
		}
	}
}
