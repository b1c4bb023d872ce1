package filebody

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpserver"
)

const (
	content   = "0123456789abcdefghij"
	partBytes = 4
)

// mockSource gives a player at most partBytes of content. getError decides the result of each read.
type mockSource struct {
	getError                func(offset int64) error
	openCount, maxOpenCount int
}

type mockBody struct {
	*strings.Reader
	source *mockSource
}

func (b mockBody) Close() { b.source.openCount-- }

func (s *mockSource) Read(_ context.Context, _ [32]byte, offset, length int64, isPlayer bool) (Part, error) {
	if err := s.getError(offset); err != nil {
		return Part{}, err
	}
	if isPlayer {
		length = min(length, partBytes)
	}
	s.openCount++
	s.maxOpenCount = max(s.maxOpenCount, s.openCount)
	return Part{Length: length, Body: mockBody{strings.NewReader(content[offset:][:length]), s}}, nil
}

func (s *mockSource) serveRange(writer http.ResponseWriter, request *http.Request) error {
	selected := Selection{FileSize: int64(len(content))}
	selected.Range, selected.Status = httpheader.SelectRange(request.Header.Get("Range"), selected.FileSize)
	body, err := Open(request.Context(), s, request, selected)
	if err != nil {
		return err
	}
	defer body.Close()
	body.SetHeaders(writer.Header())
	return body.Send(request.Context(), writer, time.Minute)
}

func newPlayerRequest(t *testing.T, origin, ranges string) *http.Request {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, origin+"/?player=true", nil)
	testutil.RequireNoError(t, err)
	request.Header = http.Header{"Range": {ranges}, "Sec-Fetch-Dest": {"video"}}
	return request
}

func TestStreamWaitsForTemporaryFailuresOnly(t *testing.T) {
	for name, test := range map[string]struct {
		err              error
		failureTime      time.Duration
		expectedBody     string
		expectedDuration time.Duration
	}{
		"no failure":     {nil, 0, content[1:19], 0},
		"short absence":  {gateway.ErrUnavailable, 5 * time.Second, content[1:19], 5 * time.Second},
		"short overload": {gateway.ErrOverloaded, time.Second, content[1:19], time.Second},
		"long absence":   {gateway.ErrUnavailable, time.Hour, content[1:9], retryTimeout},
		"deleted":        {gateway.ErrNotFound, time.Hour, content[1:9], 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime, recorder := time.Now(), httptest.NewRecorder()
			source := &mockSource{getError: func(offset int64) error {
				if offset > 8 && time.Since(startTime) < test.failureTime {
					return test.err
				}
				return nil
			}}
			err := source.serveRange(recorder, newPlayerRequest(t, "", "bytes=1-18"))
			if body := recorder.Body.String(); body != test.expectedBody || (err == nil) != (len(body) == 18) || time.Since(startTime) != test.expectedDuration {
				t.Errorf("%s: the body is %q after %v, with error %v", name, body, time.Since(startTime), err)
			}
			if header := recorder.Header(); header.Get("Content-Range") != "bytes 1-18/20" || header.Get("Content-Length") != "18" {
				t.Errorf("%s: the header is %v; expected that of the whole range", name, header)
			}
			if source.openCount != 0 || source.maxOpenCount != 1 {
				t.Errorf("%s: %d parts are open, and up to %d were; expected 0 and 1", name, source.openCount, source.maxOpenCount)
			}
		})
	}
}

// Browsers take an HTTP/2 stream that ends normally for complete, whatever its Content-Length.
func TestAbortedStreamIsReset(t *testing.T) {
	for hasHTTP2, expectedError := range map[bool]string{false: io.ErrUnexpectedEOF.Error(), true: "INTERNAL_ERROR"} {
		source := &mockSource{getError: func(offset int64) error {
			if offset > 0 {
				return gateway.ErrNotFound
			}
			return nil
		}}
		certified := httptest.NewTLSServer(nil)
		certified.Close()
		server := httpserver.New(httpserver.Config{TLS: certified.TLS, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if err := source.serveRange(writer, request); !errors.Is(err, gateway.ErrNotFound) {
				t.Errorf("Send returned %v; expected the source's error", err)
			}
		})})
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testutil.RequireNoError(t, err)
		var serving sync.WaitGroup
		serving.Go(func() { _ = server.Serve(listener) }) // The request reports a failure.
		transport := &http.Transport{TLSClientConfig: certified.Client().Transport.(*http.Transport).TLSClientConfig, ForceAttemptHTTP2: hasHTTP2}
		t.Cleanup(func() {
			transport.CloseIdleConnections()
			testutil.RequireNoError(t, server.Shutdown(context.Background()))
			serving.Wait()
		})
		response, err := transport.RoundTrip(newPlayerRequest(t, "https://"+listener.Addr().String(), "bytes=0-19"))
		testutil.RequireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		if err == nil || !strings.Contains(err.Error(), expectedError) || !bytes.HasPrefix([]byte(content), body) {
			t.Errorf("the %s body is %q with error %v; expected a prefix and %s", response.Proto, body, err, expectedError)
		}
		testutil.RequireNoError(t, response.Body.Close())
	}
}

func TestOnlyPlainReadsAreRefusedOnArrival(t *testing.T) {
	for name, edit := range map[string]func(*http.Request){
		"plain":     func(*http.Request) {},
		"HEAD":      func(request *http.Request) { request.Method = http.MethodHead },
		"HTTP/2":    func(request *http.Request) { request.ProtoMajor = 2 },
		"range":     func(request *http.Request) { request.Header.Set("Range", "bytes=100-") },
		"condition": func(request *http.Request) { request.Header.Set("If-None-Match", `"tag"`) },
	} {
		request := httptest.NewRequest(http.MethodGet, "/", nil)
		if edit(request); MayRefuseOnArrival(request) != (name == "plain") {
			t.Errorf("MayRefuseOnArrival is %v for a %s request", MayRefuseOnArrival(request), name)
		}
	}
}
