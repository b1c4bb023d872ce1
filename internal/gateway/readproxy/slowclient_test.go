package readproxy

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpserver"
)

func TestSlowClientOutlastsStopsAndIdleTimeout(t *testing.T) {
	source := httptest.NewTLSServer(nil)
	source.Close()
	// The socket buffers hold the smaller response, and not the larger one.
	for _, size := range []int{1 << 20, 16 << 20} {
		content := bytes.Repeat([]byte("contents"), size/8)
		for name, stop := range map[string]func(*testing.T, *testProxy) error{
			"idle timeout":   func(*testing.T, *testProxy) error { return nil },
			"stop of target": func(t *testing.T, p *testProxy) error { return p.target.Shutdown(t.Context()) },
			"stop of proxy":  func(t *testing.T, p *testProxy) error { return p.front.Shutdown(t.Context()) },
		} {
			for protocolMajor := 1; protocolMajor <= 2; protocolMajor++ {
				t.Run(fmt.Sprintf("%s HTTP%d %d", name, protocolMajor, size), func(t *testing.T) {
					t.Parallel()
					p := startProxyWithConfig(t, httpserver.Config{TLS: source.TLS, IdleTimeout: time.Second}, describeSuitableGateway(), func(writer http.ResponseWriter, _ *http.Request) {
						writer.Header().Set("Content-Length", strconv.Itoa(size))
						_, _ = writer.Write(content)
					})
					rootCAs := source.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
					transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: rootCAs}, ForceAttemptHTTP2: protocolMajor == 2}
					defer transport.CloseIdleConnections()
					request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, strings.Replace(p.url, "http", "https", 1), nil)
					testutil.RequireNoError(t, err)
					response, err := (&http.Client{Transport: transport, Timeout: time.Minute}).Do(request)
					testutil.RequireNoError(t, err)
					defer response.Body.Close()
					var stopping errgroup.Group
					stopping.Go(func() error { return stop(t, p) })
					time.Sleep(2 * time.Second) // The client is slow for longer than the idle timeout.
					body, err := io.ReadAll(response.Body)
					if err = errors.Join(err, stopping.Wait()); err != nil || !bytes.Equal(body, content) || response.ProtoMajor != protocolMajor {
						t.Errorf("the body has %d bytes over %s, with error %v; expected %d", len(body), response.Proto, err, size)
					}
				})
			}
		}
	}
}
