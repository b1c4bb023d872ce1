package httpconn

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"
)

const plainResponse = "HTTP/1.1 200 OK\r\nEtag: \"a\"\r\nContent-Length: 4\r\nX-Cache: hit\r\n\r\nbodyHTTP"

func TestPlainHeadBypassesNetHTTP(t *testing.T) {
	var parsed Response
	if size, ok := parsed.parsePlainHead([]byte(plainResponse)); !ok || plainResponse[size:] != "bodyHTTP" {
		t.Fatalf("parsePlainHead returned %d and %v; expected the offset of the body", size, ok)
	}
}

func FuzzReadHeadEqualsNetHTTP(f *testing.F) {
	for length := range len(plainResponse) + 1 {
		f.Add(plainResponse[:length])
	}
	for _, field := range []string{
		"content-length: 5", "Content-Length: +4", "Connection: close", "TRANSFER-ENCODING: chunked", " folded: a", "a b: c", ": a",
		"A: b\nContent-Length: 5", "A: \x00", "x-cache: miss", "Trailer: Content-Length",
	} {
		f.Add(strings.Replace(plainResponse, "Etag", field+"\r\nEtag", 1))
	}
	f.Fuzz(func(t *testing.T, text string) {
		var actual Response
		err := actual.readHead(bufio.NewReader(strings.NewReader(text)))
		expected, expectedErr := http.ReadResponse(bufio.NewReader(strings.NewReader(text)), nil) //nolint:bodyclose // It is in memory.
		if (err == nil) != (expectedErr == nil) {
			t.Fatalf("error is %v; expected %v", err, expectedErr)
		}
		if err != nil {
			return
		}
		body, err := io.ReadAll(actual.Body)
		expectedBody, expectedErr := io.ReadAll(expected.Body)
		if string(body) != string(expectedBody) || (err == nil) != (expectedErr == nil) {
			t.Errorf("body is %q with error %v; expected %q with %v", body, err, expectedBody, expectedErr)
		}
		if actual.StatusCode != expected.StatusCode || actual.ShouldClose != expected.Close || actual.IsCacheHit != (expected.Header.Get("X-Cache") == "hit") {
			t.Errorf("response is %+v; expected %+v", actual, expected)
		}
	})
}
