//go:build unix

package failover

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// startRefusingBalancer starts HAProxy in front of a server that refuses every request but a GET without a body, before it reads one.
func startRefusingBalancer(c *clustertest.Cluster) balancer {
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ContentLength > 0 || request.Method != http.MethodGet {
			writer.Header().Set("Connection", "close")
			writer.WriteHeader(http.StatusForbidden)
		}
	}))
	c.T.Cleanup(server.Close)
	urls := slices.Repeat([]string{server.URL}, 3)
	b := startBalancer(c, urls, urls)
	for _, url := range []string{b.apiURL, b.s3URL} {
		c.WaitUntil(func() error {
			_, err := sendRequest(c.T.Context(), b.client, http.MethodGet, url, "", nil)
			return err
		})
	}
	return b
}

// sendTruncatedBody ends its stream one byte early, after the response, as curl does after a refusal.
// It returns once HAProxy has processed that end. A connection that still awaits the byte turns the next GET into an ET.
func sendTruncatedBody(c *clustertest.Cluster, b balancer, method string) {
	config := b.client.Transport.(*http.Transport).TLSClientConfig
	conn, err := (&tls.Dialer{Config: config}).DialContext(c.T.Context(), "tcp", strings.TrimPrefix(b.apiURL, "https://"))
	c.Require(err)
	defer conn.Close()
	c.Require(conn.SetDeadline(time.Now().Add(clustertest.WaitTimeout)))
	_, err = io.WriteString(conn, http2.ClientPreface)
	c.Require(err)
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{{":method", method}, {":scheme", "https"}, {":authority", "example.com"}, {":path", "/"}, {"content-length", "1001"}} {
		c.Require(encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	framer := http2.NewFramer(conn, conn)
	c.Require(framer.WriteSettings())
	c.Require(framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true}))
	c.Require(framer.WriteData(1, false, make([]byte, 1000)))
	waitForFrame := func(expected http2.FrameType) error {
		for {
			if frame, err := framer.ReadFrame(); err != nil || frame.Header().Type == expected {
				return err
			}
		}
	}
	c.Require(waitForFrame(http2.FrameHeaders))
	// HAProxy may close the connection for the incomplete body, so these can fail.
	if framer.WriteData(1, true, nil) == nil && framer.WritePing(false, [8]byte{}) == nil {
		_ = waitForFrame(http2.FramePing)
	}
}

func TestHAProxyTakesNoRequestForRestOfRefusedBody(t *testing.T) {
	t.Parallel()
	c := &clustertest.Cluster{T: t}
	b := startRefusingBalancer(c)
	for _, method := range slices.Repeat([]string{http.MethodPut, http.MethodGet}, 20) {
		sendTruncatedBody(c, b, method)
		if status := fetchResponseHeader(c, b, http.MethodGet, b.apiURL, nil).StatusCode; status == http.StatusBadRequest || status == http.StatusForbidden {
			t.Fatalf("the request after a truncated %s has the status %d; expected its own response", method, status)
		}
	}
}

func TestHAProxyAnnouncesCloseAfterRefusedUpload(t *testing.T) {
	t.Parallel()
	c := &clustertest.Cluster{T: t}
	b := startRefusingBalancer(c)
	b.client = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{
		RootCAs: b.client.Transport.(*http.Transport).TLSClientConfig.RootCAs, NextProtos: []string{"http/1.1"},
	}}}
	for _, url := range []string{b.apiURL, b.s3URL} {
		if response := fetchResponseHeader(c, b, http.MethodPut, url, make([]byte, 1<<20)); !response.Close {
			t.Errorf("the %s response of %s with the status %d lacks Connection: close", response.Proto, url, response.StatusCode)
		}
	}
}

// fetchResponseHeader sends one request, whose body waits for 100 Continue, and ends the test unless it gets a response.
func fetchResponseHeader(c *clustertest.Cluster, b balancer, method, url string, body []byte) http.Response {
	transport := b.client.Transport.(*http.Transport).Clone()
	transport.ExpectContinueTimeout = clustertest.WaitTimeout
	defer transport.CloseIdleConnections()
	request, err := http.NewRequestWithContext(c.T.Context(), method, url, bytes.NewReader(body))
	c.Require(err)
	if len(body) > 0 {
		request.Header.Set("Expect", "100-continue")
	}
	response, err := (&http.Client{Transport: transport, Timeout: clustertest.WaitTimeout}).Do(request)
	c.Require(err)
	c.Require(response.Body.Close())
	return *response
}
