//go:build unix

package peers

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cliutil"
	"github.com/selwyn-commons/holdfast/internal/clustertest"
	"github.com/selwyn-commons/holdfast/internal/localcluster"
	"github.com/selwyn-commons/holdfast/internal/testutil"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// waitForRefusal repeats uploads of size bytes until one is refused with reason. None may be acknowledged.
func waitForRefusal(c *clustertest.Cluster, size int, reason string) {
	c.WaitUntil(func() error {
		response, err := c.SendRequest(0, http.MethodPut, "/v1/files", clustertest.MakeContent(size))
		if c.Require(err); response.StatusCode != http.StatusServiceUnavailable {
			c.T.Fatalf("an upload of %d bytes has status %d; expected 503", size, response.StatusCode)
		}
		if !strings.Contains(string(response.Body), reason) {
			return fmt.Errorf("the refusal is %s; expected %q", response.Body, reason)
		}
		return nil
	})
}

// isUploadAcknowledged repeats refused uploads until clustertest.WaitTimeout.
func isUploadAcknowledged(c *clustertest.Cluster) bool {
	return clustertest.Poll(clustertest.WaitTimeout, func() error {
		response, err := c.SendRequest(0, http.MethodPut, "/v1/files", clustertest.MakeContent(100))
		if c.Require(err); response.StatusCode != http.StatusCreated {
			return fmt.Errorf("status is %d; expected 201", response.StatusCode)
		}
		return nil
	}) == nil
}

func TestOneComputerIsOneChurnGroupWhateverItDeclares(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(3) })
	c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RolePeer)...)
	c.WaitForPeersOnline(0)
	invitation := strings.TrimSpace(string(c.RequireCommand(cliutil.ExitSuccess, "invite", "--cluster-file", c.Manifest().ClusterFile)))
	for index := range 3 {
		peer := c.NewCommand("peer", "--data-directory", t.TempDir(), "--invitation", invitation, "--quota=1GB", "--time-zone=0", fmt.Sprint("--isp=isp-", index))
		c.Require(peer.Start())
		t.Cleanup(func() { _ = peer.Wait() }) // The end of the test's context kills the process.
	}
	c.WaitForPeersOnline(3)
	var symptom error
	if isUploadAcknowledged(c) {
		symptom = errors.New("three processes with one invitation and one address supplied three churn groups")
	}
	testutil.ExpectFailure(t, "peers that declare different ISPs are different churn groups, even on one computer", symptom)
}
