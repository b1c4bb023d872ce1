package httpserver

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
)

const photoCount, photoBytes = 50, 500_000

// pacedReader delivers bytesPerSecond.
type pacedReader struct {
	io.Reader
	bytesPerSecond int
}

func (r pacedReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer[:min(len(buffer), r.bytesPerSecond)])
	time.Sleep(time.Duration(count) * time.Second / time.Duration(r.bytesPerSecond))
	return count, err
}

type pacedConn struct {
	net.Conn
	reader pacedReader
}

func (c pacedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// countTransfers starts photoCount requests on one HTTP/2 connection, and returns the number whose bodies the server transferred.
// Meanwhile it calls during, unless that is nil.
func countTransfers(t *testing.T, method string, bytesPerSecond int, during func(*http.Transport)) int64 {
	photo, listener := makeContent(photoBytes), testutil.NewPipeListener()
	var successCount atomic.Int64
	// The last paced reads end after the shutdown.
	t.Cleanup(func() { time.Sleep(time.Minute) })
	server := startServerOn(t, listener, Config{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var err error
		switch request.Method {
		case http.MethodHead:
			httpbody.NewWriter(writer, httpbody.DefaultStallTimeout).WriteHeader(http.StatusOK)
			return
		case http.MethodGet:
			_, err = httpbody.NewWriter(writer, httpbody.DefaultStallTimeout).Write(photo)
		default:
			_, err = io.Copy(io.Discard, httpbody.NewReader(writer, request, httpbody.DefaultStallTimeout))
		}
		if err == nil {
			successCount.Add(1)
		}
	})}, true)
	transport := &http.Transport{TLSClientConfig: server.clientTLS, ForceAttemptHTTP2: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		conn, err := testutil.DialListener(ctx, listener)
		return pacedConn{conn, pacedReader{conn, bytesPerSecond}}, err
	}}
	defer transport.CloseIdleConnections()
	sendRequest := func(method string, body io.Reader) {
		request, err := http.NewRequestWithContext(t.Context(), method, "https://example.com/", body)
		testutil.RequireNoError(t, err)
		// The handler counts the results.
		if response, err := transport.RoundTrip(request); err == nil {
			_, _ = io.Copy(io.Discard, response.Body)
			_ = response.Body.Close()
		}
	}
	sendRequest(http.MethodHead, nil)
	var requests sync.WaitGroup
	for range photoCount {
		var body io.Reader
		if method == http.MethodPut {
			body = pacedReader{bytes.NewReader(photo), bytesPerSecond / photoCount}
		}
		requests.Go(func() { sendRequest(method, body) })
	}
	if during != nil {
		during(transport)
	}
	requests.Wait()
	synctest.Wait()
	return successCount.Load()
}

func TestStreamsOfOneConnectionShareTheMinimumRate(t *testing.T) {
	for _, method := range []string{http.MethodGet, http.MethodPut} {
		t.Run(method, func(t *testing.T) {
			// Each stream gets under a quarter of the minimum rate in both cases.
			for bytesPerSecond, expectedCount := range map[int]int64{100_000: photoCount, 4000: 0} {
				synctest.Test(t, func(t *testing.T) {
					if count := countTransfers(t, method, bytesPerSecond, nil); count != expectedCount {
						t.Errorf("at %d bytes per second, %d bodies were transferred; expected %d", bytesPerSecond, count, expectedCount)
					}
				})
			}
		})
	}
}

func TestSmallResponseWaitsForOneFrameOfEachStream(t *testing.T) {
	// At the lower rate, that takes longer than the stall timeout.
	for _, bytesPerSecond := range []int{250_000, 12_000} {
		synctest.Test(t, func(t *testing.T) {
			count := countTransfers(t, http.MethodGet, bytesPerSecond, func(transport *http.Transport) {
				time.Sleep(time.Second)
				request, err := http.NewRequestWithContext(t.Context(), http.MethodHead, "https://example.com/", nil)
				testutil.RequireNoError(t, err)
				startedAt := time.Now()
				maxTime := (photoCount*17_000 + 512<<10) * time.Second / time.Duration(bytesPerSecond)
				if _, err := transport.RoundTrip(request); err != nil || time.Since(startedAt) > maxTime {
					t.Errorf("at %d bytes per second, HEAD returned %v after %v; expected success within %v", bytesPerSecond, err, time.Since(startedAt), maxTime)
				}
			})
			if count != photoCount {
				t.Errorf("at %d bytes per second, %d photos were sent; expected %d", bytesPerSecond, count, photoCount)
			}
		})
	}
}
