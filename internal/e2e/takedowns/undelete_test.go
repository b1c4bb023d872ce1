//go:build unix

package takedowns

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestUndeleteDuringTakedownReportsNoMissingFile(t *testing.T) {
	c := startCluster(t, 1)
	for round := range 10 {
		content, key := clustertest.MakeContent(1000), fmt.Sprint("photo", round)
		c.putObject("family/"+key, content)
		c.putObject("family/"+key, clustertest.MakeContent(1000))
		var takedown errgroup.Group
		takedown.Go(func() error {
			return clustertest.Poll(clustertest.WaitTimeout, func() error {
				_, err := c.API.TakeDown(t.Context(), computeHash(content), "test")
				return err
			})
		})
		// Each undelete exchanges the two versions, until the first is gone.
		for range 10 {
			response, err := c.SendRequest(0, http.MethodPut, "/v1/buckets/family/undelete/"+key+"?overwrite=true", nil)
			if err != nil || bytes.Contains(response.Body, []byte("catalog lacks")) {
				t.Errorf("the undelete has status %d and the body %s (%v)", response.StatusCode, response.Body, err)
			}
		}
		c.Require(takedown.Wait())
	}
}
