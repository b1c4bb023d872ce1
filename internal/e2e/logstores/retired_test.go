//go:build unix

package logstores

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

// returnToDiskWithRetiredStore moves the groups from the only gateway's store to that of a new server with role and flags.
// It leaves the coordinator stopped on its disk from before that, and the gateway stopped on an empty disk.
func (c *cluster) returnToDiskWithRetiredStore(role string, flags ...string) (killSuccessor func()) {
	retired := c.listLinkAddresses("gateway-0")[0]
	c.waitForStores(retired)
	c.Require(c.KillNode("coordinator-0"))
	restoreOldDisk := c.CopyDisks("coordinator-0")
	c.Require(c.StartNode("coordinator-0"))
	successor, killSuccessor := c.startServer(role, flags...)
	c.waitForStores(retired, successor)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "log-stores", "remove", retired)
	c.writeObjects()
	restoreOldDisk()
	c.Require(c.WipeNode("gateway-0"))
	return killSuccessor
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

func TestOldDiskWaitsForStoppedSuccessorOfEmptyStore(t *testing.T) {
	c := startCluster(t, 1, 1)
	killSuccessor := c.returnToDiskWithRetiredStore("log-store")
	killSuccessor()
	c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RolePeer)...)
	c.ApplyToNodes(c.StartNode, "gateway-0", "coordinator-0")
	path := "/v1/buckets/" + bucket + "/objects/" + makeName(len(c.contents)-1).Key
	var symptom error
	if c.WaitForAnswer(0, http.MethodGet, path, nil).StatusCode == http.StatusNotFound {
		symptom = fmt.Errorf("the acknowledged %s has status 404", path)
	}
	testutil.ExpectFailure(t, "an old disk whose stores are empty starts a second history while their successors are down", symptom)
}
