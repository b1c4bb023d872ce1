package httpserver

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func (c testConn) sendUpload(path string, length int, body string) {
	fmt.Fprintf(c, "PUT %s HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n%s", path, length, body)
}

func TestUnreadPartOfSmallUploadIsNoRequest(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, isSecure bool) {
		conn := startServer(t, Config{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			readBytes, _ := strconv.ParseInt(request.URL.Path[1:], 10, 64)
			count, _ := io.CopyN(io.Discard, request.Body, readBytes)
			writer.Header().Set("X-Result", fmt.Sprintf("%s %d %T", request.Method, count, writer))
		})}, isSecure).dial()
		const decoy = "GET /decoy HTTP/1.1\r\nHost: test\r\n\r\n"
		for _, length := range []int{len(decoy), 5000, maxLoopBodyBytes} {
			body := strings.Repeat(decoy, length/len(decoy)+1)[:length]
			for _, readBytes := range []int{0, 1, length - 1, length, length + 1} {
				conn.sendUpload(fmt.Sprint("/", readBytes), length, body)
				response, _ := conn.receive("PUT", 200)
				if expected := fmt.Sprintf("PUT %d *httpserver.response", min(readBytes, length)); response.Header.Get("X-Result") != expected || response.ContentLength != 0 {
					t.Fatalf("the header is %q; expected the result %q and a length of 0", response.Header, expected)
				}
			}
		}
	})
}

func TestIncompleteSmallUploadFailsAndEndsItsConnection(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, isSecure bool) {
		results := make(chan error, 1)
		server := startServer(t, Config{HeaderTimeout: time.Second, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/unread" {
				return
			}
			if request.URL.Path == "/deadline" {
				_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(10 * time.Millisecond))
			}
			_, err := io.ReadAll(request.Body)
			<-request.Context().Done()
			results <- err
		})}, isSecure)
		for path, expected := range map[string]error{"/unread": nil, "/deadline": os.ErrDeadlineExceeded, "/close": io.ErrUnexpectedEOF} {
			conn := server.dial()
			if conn.sendUpload(path, 10, "12345"); path == "/close" {
				testutil.RequireNoError(t, conn.Conn.(interface{ CloseWrite() error }).CloseWrite())
			}
			conn.receive("PUT", 200)
			if conn.expectEnd(); expected != nil {
				if err := <-results; !errors.Is(err, expected) {
					t.Errorf("the body of %s returned %v; expected %v", path, err, expected)
				}
			}
		}
	})
}

func TestDisconnectAfterSmallUploadCancelsIt(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, isSecure bool) {
		events := make(chan error, 2)
		conn := startServer(t, Config{Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			_, err := io.ReadAll(request.Body)
			events <- errors.Join(err, request.Context().Err())
			select {
			case <-request.Context().Done():
				events <- nil
			case <-time.After(testTimeout):
				events <- errors.New("the request was not cancelled")
			}
		})}, isSecure).dial()
		conn.sendUpload("/", 5, "12345")
		testutil.RequireNoError(t, errors.Join(<-events, conn.Close(), <-events))
	})
}

func TestSmallUploadIsDiscardedAfterExtendedReadDeadline(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, isSecure bool) {
		conn := startServer(t, Config{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/refused" {
				return
			}
			controller := http.NewResponseController(writer)
			_ = controller.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
			if _, err := io.ReadAll(request.Body); !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("the body returned %v; expected a timeout", err)
			}
			_ = controller.SetReadDeadline(time.Now().Add(testTimeout))
			writer.WriteHeader(http.StatusForbidden)
		})}, isSecure).dial()
		conn.sendUpload("/refused", 10, "12345")
		conn.receive("PUT", http.StatusForbidden)
		// The next response shows that the server has read the rest of the body.
		fmt.Fprint(conn, "67890")
		conn.sendUpload("/", 1, "1")
		conn.receive("PUT", http.StatusOK)
	})
}
