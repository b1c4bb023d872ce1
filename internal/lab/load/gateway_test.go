package load

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const testToken = "test-token"

// mockGateway stores files in memory. Its hooks are set before the requests that use them are sent.
type mockGateway struct {
	files               sync.Map
	statusCount         atomic.Int64
	serveRead           func(http.ResponseWriter, []byte)
	deleteStatus        int
	removesDeletedFiles bool
	// interceptUpload returns true when it has answered the request.
	interceptUpload func(http.ResponseWriter) bool
}

func serveContent(writer http.ResponseWriter, content []byte) {
	writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
	writer.Header().Set("X-Cache", "hit")
	_, _ = writer.Write(content)
}

func (m *mockGateway) startServer(t testing.TB) *httptest.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("PUT /v1/files", func(writer http.ResponseWriter, request *http.Request) {
		if m.interceptUpload != nil && m.interceptUpload(writer) {
			return
		}
		content, _ := io.ReadAll(request.Body)
		hash := fmt.Sprintf("%x", sha256.Sum256(content))
		if _, exists := m.files.LoadOrStore(hash, content); !exists {
			writer.WriteHeader(http.StatusCreated)
		}
		fmt.Fprintf(writer, `{"sha256":%q,"size":%d}`, hash, len(content))
	})
	mux.HandleFunc("GET /v1/files/{hash}", func(writer http.ResponseWriter, request *http.Request) {
		content, exists := m.files.Load(request.PathValue("hash"))
		switch {
		case !exists:
			writer.WriteHeader(http.StatusNotFound)
		case m.serveRead != nil:
			m.serveRead(writer, content.([]byte))
		default:
			serveContent(writer, content.([]byte))
		}
	})
	mux.HandleFunc("DELETE /v1/files/{hash}", func(writer http.ResponseWriter, request *http.Request) {
		if m.removesDeletedFiles {
			m.files.Delete(request.PathValue("hash"))
		}
		writer.WriteHeader(m.deleteStatus)
	})
	mux.HandleFunc("GET /v1/status", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"file_count":100,"unreachable_files":25,"mean_counted_copies":8,"max_counted_copies":9,"repair_bytes_total":%d}`, 1000*m.statusCount.Add(1))
	})
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "Bearer "+testToken {
			writer.WriteHeader(http.StatusUnauthorized)
			return
		}
		mux.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return server
}

func newTestOptions(servers ...*httptest.Server) Options {
	options := NewDefaultOptions()
	options.Token, options.FileCount, options.ReadRate, options.UploadRate = testToken, 20, 500, 0
	options.Duration = 100 * time.Millisecond
	for _, server := range servers {
		options.Gateways = append(options.Gateways, server.URL)
	}
	return options
}

func newTestGenerator(t testing.TB, options Options) *Generator {
	t.Helper()
	generator, err := NewGenerator(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(generator.CloseIdleConnections)
	return generator
}

func runLoad(t testing.TB, options Options) (*Generator, *Report) {
	t.Helper()
	generator := newTestGenerator(t, options)
	if _, err := generator.Preload(t.Context()); err != nil {
		t.Fatal(err)
	}
	report, err := generator.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return generator, report
}
