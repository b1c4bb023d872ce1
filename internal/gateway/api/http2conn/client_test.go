package http2conn

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/iotest"

	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// echoRequest returns the body, and the field X-Text.
func echoRequest(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == "/unread" {
		return
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		writer.WriteHeader(http.StatusBadRequest)
		return
	}
	if writer.Header()["X-Text"] = request.Header["X-Text"]; request.ContentLength >= 0 {
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	}
	_, _ = writer.Write(body[:len(body)/100])
	_, _ = writer.Write(body[len(body)/100:])
}

// Streams that fail share the connection, its windows and its HPACK tables with those that must succeed.
func TestStandardClientGetsItsBytesBack(t *testing.T) {
	content := make([]byte, 3*receiveWindowBytes/2)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	rapid.Check(t, func(r *rapid.T) {
		conn, _ := startServer(t, echoRequest)
		defer conn.Close()
		transport := &http.Transport{
			Protocols: new(http.Protocols), DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil },
			HTTP2: &http.HTTP2Config{
				MaxReadFrameSize: maxFrameBytes, MaxDecoderHeaderTableSize: rapid.SampledFrom([]int{1, 100, 1 << 16}).Draw(r, "table"),
				MaxReceiveBufferPerStream: rapid.SampledFrom([]int{20_000, 4 << 20}).Draw(r, "window"),
			},
		}
		transport.Protocols.SetUnencryptedHTTP2(true)
		client, err := transport.NewClientConn(t.Context(), "http", "test:80")
		testutil.RequireNoError(t, err)
		defer client.Close()
		sendRequest := func(kind string, body []byte, text string) {
			source := io.Reader(bytes.NewReader(body))
			switch kind {
			case "unsized":
				source = io.MultiReader(source)
			case "failed":
				source = io.MultiReader(source, iotest.ErrReader(io.ErrNoProgress))
			}
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://test/"+kind, source) // The URL is valid.
			request.Header.Set("X-Text", text)
			response, err := client.RoundTrip(request)
			if err != nil {
				if kind != "failed" {
					t.Errorf("a request of kind %s failed: %v", kind, err)
				}
				return
			}
			defer response.Body.Close()
			if kind == "unread" || kind == "abandoned" {
				return
			}
			if echoed, err := io.ReadAll(response.Body); kind == "failed" || err != nil || !bytes.Equal(echoed, body) || response.Header.Get("X-Text") != text {
				t.Errorf("a request of kind %s with %d bytes returned %d and %v, or other bytes", kind, len(body), len(echoed), err)
			}
		}
		var requests sync.WaitGroup
		for range rapid.IntRange(1, 8).Draw(r, "requests") {
			kind := rapid.SampledFrom([]string{"sized", "unsized", "failed", "unread", "abandoned"}).Draw(r, "kind")
			body, text := content[rapid.IntRange(0, 100).Draw(r, "offset"):], strings.Repeat("~", rapid.IntRange(0, 20_000).Draw(r, "text"))
			body = body[:rapid.IntRange(0, len(body)).Draw(r, "size")]
			requests.Go(func() { sendRequest(kind, body, text) })
		}
		requests.Wait()
		sendRequest("sized", content, "last")
	})
}
