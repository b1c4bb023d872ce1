package client

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

var (
	testContent = bytes.Repeat([]byte("0123456789"), 200_000)
	testHash    = fmt.Sprintf("%x", sha256.Sum256(testContent))
)

// newTestClient returns a client whose first operation tries one gateway per handler, in order.
func newTestClient(t *testing.T, handlers ...http.HandlerFunc) *Client {
	options := Options{Token: "secret", RetryDelay: time.Millisecond}
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		options.Gateways = append(options.Gateways, server.URL+"/")
	}
	client, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	client.nextIndex.Store(uint64(len(handlers) - 1))
	return client
}

func serveFile(writer http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodPut {
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(testContent))
		return
	}
	body, _ := io.ReadAll(request.Body)
	writer.WriteHeader(http.StatusCreated)
	fmt.Fprintf(writer, `{"sha256":"%x","size":%d}`, sha256.Sum256(body), len(body))
}

func newErrorHandler(status int, code string, requestCount *atomic.Int32) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		requestCount.Add(1)
		writer.WriteHeader(status)
		fmt.Fprintf(writer, `{"code":%q,"message":"reason"}`, code)
	}
}

func abortConnection(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func TestPutResendsWholeBodyToNextGateway(t *testing.T) {
	client := newTestClient(t, newErrorHandler(503, "upload_refused", new(atomic.Int32)), abortConnection, serveFile)
	result, err := client.PutBytes(t.Context(), testContent)
	if expected := (PutResult{File{testHash, int64(len(testContent))}, true}); err != nil || result != expected {
		t.Errorf("result is %+v, %v; expected %+v", result, err, expected)
	}
}

func TestPutReportsRefusalOnlyIfEveryAttemptWasRefused(t *testing.T) {
	for otherCode, expected := range map[string]string{"upload_refused": "upload_refused", "outcome_unknown": "outcome_unknown"} {
		refuse := newErrorHandler(503, "upload_refused", new(atomic.Int32))
		client := newTestClient(t, newErrorHandler(503, otherCode, new(atomic.Int32)), refuse)
		client.options.MaxAttempts = 2
		_, err := client.PutBytes(t.Context(), testContent)
		if response, ok := errors.AsType[*Error](err); !ok || response.Code != expected || !errors.Is(err, ErrUnavailable) {
			t.Errorf("after %s and a refusal, PutBytes returned %#v; expected the code %s", otherCode, err, expected)
		}
	}
}

func TestErrorQuotesResponseOfAnotherServer(t *testing.T) {
	for _, test := range []struct{ contentType, body, expectedSuffix string }{
		{"text/plain", "Client sent an HTTP request to an HTTPS server.\n", `: "Client sent an HTTP request to an HTTPS server." (HTTP 400)`},
		{"application/xml", "\x1b" + strings.Repeat("x", 1000), `: "\x1b` + strings.Repeat("x", 199) + `" (HTTP 400)`},
		{"text/html; charset=utf-8", "<h1>400</h1>", ": Bad Request (HTTP 400)"},
		{"text/plain", "", ": Bad Request (HTTP 400)"},
	} {
		client := newTestClient(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", test.contentType)
			writer.WriteHeader(http.StatusBadRequest)
			fmt.Fprint(writer, test.body)
		})
		if _, err := client.GetStatus(t.Context()); err == nil || !strings.HasSuffix(err.Error(), test.expectedSuffix) {
			t.Errorf("error for %s is %v; expected the suffix %s", test.contentType, err, test.expectedSuffix)
		}
	}
}

func TestGetResumesOnNextGateway(t *testing.T) {
	truncateBody := func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", fmt.Sprint(len(testContent)))
		_, _ = writer.Write(testContent[:100_003])
	}
	ignoreRange := func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(testContent) }
	var output bytes.Buffer
	size, err := newTestClient(t, truncateBody, ignoreRange, serveFile).Get(t.Context(), strings.ToUpper(testHash), &output)
	if err != nil || size != int64(len(testContent)) || !bytes.Equal(output.Bytes(), testContent) {
		t.Errorf("Get returned %d, %v and wrote %d bytes; expected %d", size, err, output.Len(), len(testContent))
	}
}

func TestGetRangeAndStat(t *testing.T) {
	client := newTestClient(t, serveFile)
	var output bytes.Buffer
	if _, err := client.GetRange(t.Context(), testHash, 13, 4, &output); err != nil || output.String() != "3456" {
		t.Errorf("range is %q, %v; expected 3456", output.String(), err)
	}
	if file, err := client.Stat(t.Context(), testHash); err != nil || file.Size != int64(len(testContent)) {
		t.Errorf("Stat returned %+v, %v", file, err)
	}
}

func TestUnresponsiveGatewayIsSkipped(t *testing.T) {
	client := newTestClient(t, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }, serveFile)
	client.options.ProbeInterval = 300 * time.Millisecond
	if _, err := client.Get(t.Context(), testHash, io.Discard); err != nil {
		t.Error(err)
	}
}

func TestSlowResponseOfLiveGatewayIsAwaited(t *testing.T) {
	probes := make(chan struct{}, 100)
	client := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/healthz" {
			probes <- struct{}{}
			return
		}
		<-probes
		<-probes
		serveFile(writer, request)
	})
	client.options.ProbeInterval, client.options.MaxAttempts = time.Second, 1
	if _, err := client.Get(t.Context(), testHash, io.Discard); err != nil {
		t.Error(err)
	}
}

func TestHashesAreVerified(t *testing.T) {
	client := newTestClient(t, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, `{"sha256":"00"}`) })
	if _, err := client.Get(t.Context(), testHash, io.Discard); !errors.Is(err, ErrHashMismatch) {
		t.Errorf("Get returned %v; expected ErrHashMismatch", err)
	}
	if _, err := client.PutBytes(t.Context(), nil); !errors.Is(err, ErrHashMismatch) {
		t.Errorf("Put returned %v; expected ErrHashMismatch", err)
	}
	if err := client.Delete(t.Context(), "../status"); !errors.Is(err, ErrInvalidHash) {
		t.Errorf("Delete returned %v; expected ErrInvalidHash", err)
	}
}

func TestOnlyTransientErrorsAreRetried(t *testing.T) {
	for _, test := range []struct {
		status       int
		code         string
		expected     error
		requestCount int32
	}{
		{404, "not_found", ErrNotFound, 1}, {404, "unknown_route", nil, 1}, {401, "unauthorized", ErrDenied, 1},
		{409, "referenced", ErrReferenced, 1}, {413, "too_large", ErrTooLarge, 1}, {503, "unavailable", ErrUnavailable, 3},
	} {
		var requestCount atomic.Int32
		_, err := newTestClient(t, newErrorHandler(test.status, test.code, &requestCount)).ListCopies(t.Context(), testHash)
		response, ok := errors.AsType[*Error](err)
		if !ok || response.Code != test.code || !errors.Is(response.Unwrap(), test.expected) || requestCount.Load() != test.requestCount {
			t.Errorf("%+v: error is %v after %d requests", test, err, requestCount.Load())
		}
	}
	if _, err := newTestClient(t, abortConnection).GetStatus(t.Context()); !errors.Is(err, ErrUnavailable) {
		t.Errorf("error is %v; expected ErrUnavailable", err)
	}
}

func TestDestinationErrorIsNotRetried(t *testing.T) {
	reader, writer := io.Pipe()
	reader.Close()
	_, err := newTestClient(t, serveFile).Get(t.Context(), testHash, writer)
	if !errors.Is(err, io.ErrClosedPipe) || errors.Is(err, ErrUnavailable) {
		t.Errorf("error is %v; expected only the writer's error", err)
	}
}

func TestNewRejectsInvalidGateways(t *testing.T) {
	for _, gateways := range [][]string{nil, {""}, {"127.0.0.1:7400"}, {"ftp://127.0.0.1"}} {
		if _, err := New(Options{Gateways: gateways}); err == nil {
			t.Errorf("New accepted gateways %q", gateways)
		}
	}
}
