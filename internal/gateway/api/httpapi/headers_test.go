package httpapi

import (
	"fmt"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway"
)

func TestUnverifiableFramingIsRefused(t *testing.T) {
	backend := &memoryBackend{}
	server := startServer(t, Config{Backend: backend})
	const format = "PUT /v1/files %s\r\nHost: test\r\nAuthorization: Bearer %s\r\nTransfer-Encoding: chunked\r\n%s\r\n1\r\nx\r\n0\r\nContent-MD5: AAAA\r\n\r\n"
	for _, test := range []struct {
		protocol, field string
		status          int
	}{{"HTTP/1.1", "Trailer: Content-MD5\r\n", 400}, {"HTTP/1.1", "", 400}, {"HTTP/1.1", "X-Forwarded-For: 192.0.2.1\r\n", 400}, {"HTTP/1.0", "", 411}} {
		connection, err := testutil.DialListener(t.Context(), server.listener)
		testutil.RequireNoError(t, err)
		fmt.Fprintf(connection, format, test.protocol, writerToken, test.field)
		expectStatus(t, connection, test.status)
		connection.Close()
	}
	for hash := range backend.files.Range {
		t.Errorf("the backend stored %x", hash)
	}
}

func TestErrorsHidePaths(t *testing.T) {
	server := startServer(t, Config{Backend: &memoryBackend{Err: fmt.Errorf("%w: create spool file: open /srv/spool/1: no space", gateway.ErrOverloaded)}})
	if body := server.send("PUT", filesPath, "a", 503).body; strings.Contains(body, "/srv") || !strings.Contains(body, "create spool file") {
		t.Errorf("the body is %s; expected the cause without its path", body)
	}
}
