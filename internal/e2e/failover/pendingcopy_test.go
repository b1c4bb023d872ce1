//go:build unix

package failover

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestOutageServesAcknowledgedUploadAndNotRefusedOne(t *testing.T) {
	checkOutageAfterRefusal(t, false)
}

func TestOutageServesNoRefusedUploadAfterItsHoldersWereKilled(t *testing.T) {
	checkOutageAfterRefusal(t, true)
}

func checkOutageAfterRefusal(t *testing.T, restartsHolders bool) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(3), 3
	})
	peers, refused := c.ListNodes(localcluster.RolePeer), clustertest.MakeContent(20_000)
	acknowledged := c.Upload(clustertest.MakeContent(20_000))
	c.Require(c.PauseNode(peers[2]))
	response, err := c.SendRequest(0, http.MethodPut, "/v1/files", refused)
	c.Require(err)
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Fatalf("the upload has status %d; expected 503", response.StatusCode)
	}
	if restartsHolders {
		c.ApplyToNodes(c.KillNode, peers...)
		c.ApplyToNodes(c.StartNode, peers...)
		// An upload needs all three peers.
		c.WaitForAnswer(0, http.MethodPut, "/v1/files", clustertest.MakeContent(20_000))
	}
	c.Require(c.KillNode("coordinator-0"))
	response, err = c.SendRequest(0, http.MethodGet, fmt.Sprintf("/v1/files/%x", sha256.Sum256(refused)), nil)
	if c.Require(err); response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("the read of the refused upload has status %d; expected 503", response.StatusCode)
	}
	c.WaitUntil(func() error { return c.CheckRead(acknowledged) })
}
