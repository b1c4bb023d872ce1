package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
)

func TestLightClientOfAProxyIsNotRefusedForAHeavyOne(t *testing.T) {
	runSimulation(t, 12, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		// The mock links finish the messages that they are sending.
		defer time.Sleep(time.Hour)
		l := newLinkLoad(t, c, g)
		l.gateways = l.gateways[:1]
		l.addFiles(c, 100)
		lightFiles := l.files[:5]
		l.files = l.files[5:]
		connect := func(forwardedFor string) context.Context {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
			request.RemoteAddr = "10.0.0.1:1"
			request.Header.Set("X-Forwarded-For", forwardedFor)
			return admission.WithForwardedClient(request)
		}
		var readers sync.WaitGroup
		defer readers.Wait()
		readers.Go(func() { l.offerReads(connect("192.0.2.2, 192.0.2.1"), 8, 8*time.Second, &readers) })
		time.Sleep(3 * time.Second)
		for _, file := range lightFiles {
			content, err := g.Read(connect("192.0.2.2"), file.sha256, 0, -1)
			testutil.RequireNoError(t, err)
			content.Close()
		}
	})
}
