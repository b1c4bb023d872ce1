//go:build unix

package logstores

import (
	"net/http"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// returnToDiskWithRetiredStore moves the groups from the only gateway's store to that of a new server with role and flags.
// It leaves the coordinator stopped on its disk from before that, and the gateway stopped on an empty disk.
func (c *cluster) returnToDiskWithRetiredStore(role string, flags ...string) *extraServer {
	retired := c.listLinkAddresses("gateway-0")[0]
	c.waitForStores(retired)
	c.Require(c.KillNode("coordinator-0"))
	restoreOldDisk := c.CopyDisks("coordinator-0")
	c.Require(c.StartNode("coordinator-0"))
	successor := c.startServer(role, flags...)
	c.waitForStores(retired, successor.linkAddress)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "log-stores", "remove", retired)
	c.writeObjects()
	restoreOldDisk()
	c.Require(c.WipeNode("gateway-0"))
	return successor
}

func TestOldDiskFindsSuccessorOfEmptyStore(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.returnToDiskWithRetiredStore("log-store")
	c.ApplyToNodes(c.StartNode, "gateway-0", "coordinator-0")
	c.requireObjects()
	c.writeObjects()
}

func TestOldDiskFindsSuccessorOfSilentStore(t *testing.T) {
	c := startCluster(t, 1, 1)
	httpAddress := c.SelectAddress()
	c.returnToDiskWithRetiredStore("gateway", "--http-address", httpAddress)
	c.Require(c.StartNode("coordinator-0"))
	successor := c.Connect("http://" + httpAddress)
	c.WaitUntil(func() error { return successor.CreateBucket(t.Context(), "second") })
	// The peers may know only the first gateway.
	c.Require(c.StartNode("gateway-0"))
	c.requireObjects()
}

// requireWaitForRefill requires that the root group waits for the operator's confirmation, and that nothing is read meanwhile.
func (c *cluster) requireWaitForRefill() {
	c.T.Helper()
	c.waitForGroups(func(group client.LogGroup) bool {
		return group.State == client.LogWaiting && strings.Contains(group.Reason, "log-stores refill")
	})
	var response clustertest.Response
	c.WaitUntil(func() (err error) {
		response, err = c.SendRequest(0, http.MethodGet, "/v1/buckets/"+bucket+"/objects/"+makeName(len(c.contents)-1).Key, nil)
		return err
	})
	if response.StatusCode != http.StatusServiceUnavailable {
		c.T.Fatalf("a read has status %d; expected 503", response.StatusCode)
	}
}

func TestOldDiskWaitsForStoppedSuccessorOfEmptyStore(t *testing.T) {
	c := startCluster(t, 1, 1)
	successor := c.returnToDiskWithRetiredStore("log-store")
	successor.kill()
	c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RolePeer)...)
	c.ApplyToNodes(c.StartNode, "gateway-0", "coordinator-0")
	c.requireWaitForRefill()
	successor.start()
	c.ApplyToNodes(c.StartNode, c.ListNodes(localcluster.RolePeer)...)
	c.requireObjects()
}

func TestCurrentDiskRefillsEmptyStoreOnceConfirmed(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.Require(c.KillNode("coordinator-0"))
	c.Require(c.WipeNode("gateway-0"))
	c.ApplyToNodes(c.StartNode, "gateway-0", "coordinator-0")
	c.RequireOperatorCommand(cliutil.ExitUsage, nil, "log-stores", "refill")
	c.requireWaitForRefill()
	c.refillStores()
	c.requireObjects()
	c.writeObjects()
}
