//go:build unix

package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// checkNginxWithHungGateway reads the public key "photo" through the example, beside a server that accepts requests and never answers.
func (c *s3Cluster) checkNginxWithHungGateway(t *testing.T, program string) {
	const requestCount = 10
	accepted := make(chan struct{}, requestCount)
	hung := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		accepted <- struct{}{}
		<-t.Context().Done()
	}))
	t.Cleanup(hung.Close)
	proxy := c.startNginx(t, program, func(address string) string {
		servers := fmt.Sprintf("%s; server %s", hung.Listener.Addr(), strings.TrimPrefix(c.access.Endpoints[0], "http://"))
		return strings.NewReplacer("listen 80", "listen "+address, "127.0.0.1:7401", servers).
			Replace(string(mustSucceed(fs.ReadFile(repository, "deploy/nginx/gallery.conf"))(t)))
	})
	var waitingResults []chan error
	for range requestCount {
		request, result := mustSucceed(http.NewRequestWithContext(t.Context(), http.MethodHead, proxy+"/photo", nil))(t), make(chan error, 1)
		go func() {
			response, err := http.DefaultClient.Do(request)
			if err == nil {
				if err = response.Body.Close(); response.StatusCode != http.StatusOK {
					err = fmt.Errorf("the status is %s; expected 200", response.Status)
				}
			}
			result <- err
		}()
		select {
		case <-accepted:
			waitingResults = append(waitingResults, result)
		case err := <-result:
			testutil.RequireNoError(t, err)
		}
	}
	if len(waitingResults) != 1 {
		t.Fatalf("the hung server got %d of %d requests; expected 1", len(waitingResults), requestCount)
	}
	var symptom error
	if len(waitingResults[0]) == 0 {
		symptom = errors.New("the request is unanswered after all later ones have ended")
	}
	testutil.ExpectFailure(t, "nginx waits for a hung gateway that has a request", symptom)
}
