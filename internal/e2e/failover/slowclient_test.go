//go:build unix

package failover

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpserver"
)

func runWithEachProtocol(t *testing.T, test func(t *testing.T, protocolMajor int)) {
	for protocolMajor := 1; protocolMajor <= 2; protocolMajor++ {
		t.Run(fmt.Sprint("HTTP", protocolMajor), func(t *testing.T) { test(t, protocolMajor) })
	}
}

func requireProtocol(t *testing.T, response *http.Response, protocolMajor int) {
	if response.ProtoMajor != protocolMajor {
		t.Fatalf("the protocol is %s; expected HTTP/%d", response.Proto, protocolMajor)
	}
}

func (b balancer) newTransport(protocolMajor int) *http.Transport {
	rootCAs := b.client.Transport.(*http.Transport).TLSClientConfig.RootCAs
	return &http.Transport{TLSClientConfig: &tls.Config{RootCAs: rootCAs}, ForceAttemptHTTP2: protocolMajor == 2}
}

// pausingConn calls pause once, after it has received 64 KiB. The rest of a response then stays in the socket buffers.
type pausingConn struct {
	net.Conn
	receivedBytes int
	pause         func()
}

func (c *pausingConn) Read(buffer []byte) (int, error) {
	if c.receivedBytes >= 64<<10 {
		c.pause()
		time.Sleep(time.Millisecond) // The client's WINDOW_UPDATE frames are sent between the reads.
	}
	count, err := c.Conn.Read(buffer[:min(len(buffer), 4096)])
	c.receivedBytes += count
	return count, err
}

// The client pauses for longer than the gateway's idle timeout, and than HAProxy's timeout for a request's header.
func TestSlowClientOutlastsIdleTimeoutsBehindHAProxy(t *testing.T) {
	t.Parallel()
	runWithEachProtocol(t, func(t *testing.T, protocolMajor int) {
		t.Parallel()
		c, content := &clustertest.Cluster{T: t}, clustertest.MakeContent(1<<20)
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		c.Require(err)
		server := httpserver.New(httpserver.Config{IdleTimeout: time.Second, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/file" {
				_, _ = httpbody.NewWriter(writer, httpbody.DefaultStallTimeout).Write(content)
			}
		})})
		var serving sync.WaitGroup
		serving.Go(func() { _ = server.Serve(listener) })
		t.Cleanup(func() { _ = server.Shutdown(t.Context()); serving.Wait() })
		urls := slices.Repeat([]string{"http://" + listener.Addr().String()}, 3)
		b := startBalancer(c, urls, urls)
		transport := b.newTransport(protocolMajor)
		defer transport.CloseIdleConnections()
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return &pausingConn{Conn: conn, pause: sync.OnceFunc(func() { time.Sleep(20 * time.Second) })}, err
		}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, b.apiURL+"/file", nil)
		c.Require(err)
		var response *http.Response
		c.WaitUntil(func() error {
			if response, err = (&http.Client{Transport: transport, Timeout: 2 * time.Minute}).Do(request); err == nil && response.StatusCode != http.StatusOK {
				return errors.Join(fmt.Errorf("the status is %d", response.StatusCode), response.Body.Close())
			}
			return err
		})
		defer response.Body.Close()
		requireProtocol(t, response, protocolMajor)
		if body, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(body, content) {
			t.Errorf("the download has %d bytes, with error %v; expected the file's %d", len(body), err, len(content))
		}
	})
}

// These timeouts are too long for a test to wait for.
func TestExamplesAllowEveryTransferThatGatewayAllows(t *testing.T) {
	// longestTimeout is the greatest number of days that both proxies accept.
	const longestTimeout = 24 * 24 * time.Hour
	units := map[string]time.Duration{"s": time.Second, "m": time.Minute, "d": 24 * time.Hour}
	for path, minTimeouts := range map[string]map[string]time.Duration{
		"haproxy/haproxy.cfg": {"timeout client": httpbody.MaxWriteTimeout, "timeout http-keep-alive": httpbody.MaxWriteTimeout, "timeout server": longestTimeout},
		"nginx/gallery.conf":  {"send_timeout": httpbody.MaxWriteTimeout, "proxy_read_timeout": longestTimeout},
	} {
		config := readExample(&clustertest.Cluster{T: t}, path)
		for directive, minTimeout := range minTimeouts {
			matches := regexp.MustCompile(`(?m)^ *`+directive+` (\d+)([smd])\b`).FindAllStringSubmatch(config, -1)
			if len(matches) == 0 {
				t.Errorf("%s does not set %s", path, directive)
			}
			for _, match := range matches {
				if count, err := strconv.Atoi(match[1]); err != nil || time.Duration(count)*units[match[2]] < minTimeout {
					t.Errorf("%s has %q; expected at least %v", path, match[0], minTimeout)
				}
			}
		}
	}
}
