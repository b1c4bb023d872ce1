package httpconn

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestConnCarriesConsecutiveExchanges(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		size, _ := strconv.Atoi(request.URL.Path[1:])
		_, _ = writer.Write(make([]byte, size))
	}))
	server.Config.MaxHeaderBytes = 32 << 20
	server.Start()
	defer server.Close()
	socket, err := net.Dial("tcp", server.Listener.Addr().String())
	testutil.RequireNoError(t, err)
	conn := New(socket)
	defer conn.Close()
	testutil.RequireNoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))

	// The server chunks bodies above 2 KiB. A padding of 16 MiB exceeds the socket buffer, so its first write is partial.
	for _, test := range []struct{ bodySize, paddingSize int }{{0, 0}, {100, 0}, {maxSmallBodyBytes, 0}, {100, 16 << 20}, {maxSmallBodyBytes + 1, 0}} {
		request := fmt.Appendf(nil, "GET /%d HTTP/1.1\r\nHost: test\r\nPadding: %s\r\n\r\n", test.bodySize, strings.Repeat("a", test.paddingSize))
		testutil.RequireNoError(t, conn.SendRequest(request))
		response, err := conn.ReadResponse()
		testutil.RequireNoError(t, err)
		body, err := response.ReadSmallBody()
		if isTooLarge := test.bodySize > maxSmallBodyBytes; (err != nil) != isTooLarge || !isTooLarge && len(body) != test.bodySize {
			t.Fatalf("%+v: body has %d bytes, and the error is %v", test, len(body), err)
		}
	}
}
