//go:build unix

package servers

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestEmptiedSoleVoterIsUnhealthy(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.Settings.ReplicaCount, options.Peers = 3, 1, localcluster.GeneratePeers(3)
	})
	// The root group stays available, so the emptied coordinator learns the directory.
	rootVoter := c.Client().GetDirectory().Groups[0].Voters[0]
	name := "coordinator-1"
	if c.GetNodeFlag(name, "--link-address") == rootVoter {
		name = "coordinator-2"
	}
	c.DestroyNodes(name)
	c.WaitUntil(func() error {
		response, err := (&http.Client{Timeout: clustertest.WaitTimeout}).Get("http://" + c.GetNodeFlag(name, "--metrics-address") + "/healthz")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err == nil && !strings.Contains(string(body), "has no replica of group") {
			err = fmt.Errorf("/healthz has status %d: %s; expected 503 for a missing replica", response.StatusCode, body)
		}
		return err
	})
}
