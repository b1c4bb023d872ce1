//go:build unix

package peers

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestMain(m *testing.M) { clustertest.Main(m, TestPeerWithNewIDReplacesItsFormerOne) }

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

func TestOneComputerIsOneChurnGroupWhateverItDeclares(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(3) })
	c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RolePeer)...)
	c.WaitForPeersOnline(0)
	invitation := c.CreateInvitation()
	for index := range 3 {
		startPeer(c, t.TempDir(), "--invitation", invitation, "--quota=1GB", fmt.Sprint("--time-zone=", index), fmt.Sprint("--isp=isp-", index))
	}
	waitForOneChurnGroup(c)
}

func waitForOneChurnGroup(c *clustertest.Cluster) {
	c.WaitForPeersOnline(3)
	c.WaitUntil(func() error {
		var status struct {
			PeerCount  int `json:"peers_online"`
			GroupCount int `json:"churn_groups_online"`
		}
		c.Require(json.Unmarshal(c.RequireStatus(http.StatusOK, http.MethodGet, "/v1/status", nil).Body, &status))
		if status.PeerCount != 3 || status.GroupCount != 1 {
			return fmt.Errorf("%d peers in %d churn groups are online; expected 3 in 1", status.PeerCount, status.GroupCount)
		}
		return nil
	})
	waitForRefusal(c, 100, "churn groups")
}

func TestClusterOnOneComputerHasOneChurnGroup(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(3) })
	c.UploadOnce(clustertest.MakeContent(100))
	_, err := wire.UpdateDirectory.Call(t.Context(), c.Client().GetLeader(wire.RootGroup), &wire.UpdateDirectoryRequest{SetTrial: new(false)})
	c.Require(err)
	// A gateway identifies a peer's computer when it connects.
	c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RolePeer)...)
	c.WaitForPeersOnline(0)
	c.ApplyToNodes(c.StartNode, c.ListNodes(localcluster.RolePeer)...)
	waitForOneChurnGroup(c)
}
