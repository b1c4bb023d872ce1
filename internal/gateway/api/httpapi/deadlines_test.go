package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
)

// testTimeout only bounds a failing test.
const testTimeout = time.Minute

// sendHead opens a connection and writes a request's head.
func (s testServer) sendHead(method, path, token string, contentLength int64) net.Conn {
	s.t.Helper()
	connection, err := testutil.DialListener(s.t.Context(), s.listener)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { connection.Close() })
	_ = connection.SetDeadline(time.Now().Add(testTimeout))
	fmt.Fprintf(connection, "%s %s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", method, path, token, contentLength)
	return connection
}

func expectStatus(t *testing.T, connection net.Conn, expected int) {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil || response.StatusCode != expected {
		t.Fatalf("response is %+v, %v; expected status %d", response, err, expected)
	}
}

func TestRejectionDoesNotWaitForBody(t *testing.T) {
	server := startServer(t, Config{Backend: &memoryBackend{}, StallTimeout: time.Hour})
	expectStatus(t, server.sendHead("PUT", filesPath, writerToken, 1<<40), 413)
	expectStatus(t, server.sendHead("PUT", filesPath, "wrong", 10), 401)
}

func TestRefusalBeforeAShortBodyKeepsTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startServerOn(t, testutil.NewPipeListener(), Config{Backend: refusingBackend{&memoryBackend{}}})
		for body, expectedClose := range map[string]bool{"whole body": false, "half": true} {
			connection := server.sendHead("PUT", filesPath, writerToken, int64(len("whole body")))
			fmt.Fprint(connection, body)
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			if err != nil || response.StatusCode != http.StatusServiceUnavailable || response.Close != expectedClose {
				t.Errorf("after %q, the response is %+v, %v; expected status 503 and Close %t", body, response, err, expectedClose)
			}
		}
	})
}

// refusingBackend reads no body.
type refusingBackend struct{ *memoryBackend }

func (refusingBackend) Put(context.Context, io.Reader, int64, func([32]byte) error) (StoredFile, error) {
	return StoredFile{}, gateway.ErrOverloaded
}

func TestTruncatedUploadIsRejected(t *testing.T) {
	connection := startServer(t, Config{Backend: &memoryBackend{}}).sendHead("PUT", filesPath, writerToken, 10)
	fmt.Fprint(connection, "short")
	_ = connection.(*net.TCPConn).CloseWrite()
	expectStatus(t, connection, 400)
}

func TestStalledUploadTimesOut(t *testing.T) {
	server := startServer(t, Config{Backend: &memoryBackend{}, StallTimeout: 300 * time.Millisecond})
	connection := server.sendHead("PUT", filesPath, writerToken, 10)
	fmt.Fprint(connection, "short")
	expectStatus(t, connection, 408)
	if _, err := io.ReadAll(connection); err != nil {
		t.Errorf("the server did not close the connection: %v", err)
	}
}

func TestStalledDownloadReleasesContent(t *testing.T) {
	closed := make(chan struct{})
	backend := &memoryBackend{OnClose: func() { close(closed) }}
	path := backend.addFile(make([]byte, 64<<20))
	startServer(t, Config{Backend: backend, StallTimeout: 20 * time.Millisecond}).sendHead("GET", path, writerToken, 0)
	select {
	case <-closed:
	case <-time.After(testTimeout):
		t.Fatal("the content was not closed")
	}
}

func TestSlowStoreIsNotAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stallTimeout = time.Second
		backend := &memoryBackend{AfterReceive: func(ctx context.Context) error {
			time.Sleep(stallTimeout * 3 / 2)
			return ctx.Err()
		}}
		startServerOn(t, testutil.NewPipeListener(), Config{Backend: backend, StallTimeout: stallTimeout}).send("PUT", filesPath, "content", 201)
	})
}

func TestProgressResetsUploadTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stallTimeout, partCount = time.Second, 15
		server := startServerOn(t, testutil.NewPipeListener(), Config{Backend: &memoryBackend{}, StallTimeout: stallTimeout})
		connection := server.sendHead("PUT", filesPath, writerToken, partCount*httpbody.MinProgressBytes)
		for range partCount {
			time.Sleep(stallTimeout / 10)
			fmt.Fprint(connection, strings.Repeat("x", httpbody.MinProgressBytes))
		}
		expectStatus(t, connection, 201)
	})
}

// A socket's send buffer takes megabytes at once, and takes more only when the client has read a third of them.
func TestSteadyDownloadThroughLargeBufferCompletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileBytes, bufferBytes, bytesPerSecond = 16 << 20, 4 << 20, 9000
		backend := &memoryBackend{}
		path := backend.addFile(make([]byte, fileBytes))
		connection := startServerOn(t, testutil.NewPipeListener(), Config{Backend: backend}).sendHead("GET", path, writerToken, 0)
		testutil.RequireNoError(t, connection.SetDeadline(time.Time{}))
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		testutil.RequireNoError(t, err)
		receivedBytes, err := io.CopyN(io.Discard, response.Body, bufferBytes)
		for count := int64(0); err == nil; receivedBytes += count {
			time.Sleep(bufferBytes / 3 * time.Second / bytesPerSecond)
			count, err = io.CopyN(io.Discard, response.Body, bufferBytes/3)
		}
		if receivedBytes != fileBytes {
			t.Errorf("received %d bytes and then %v; expected %d", receivedBytes, err, fileBytes)
		}
	})
}
