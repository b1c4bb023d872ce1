//go:build unix

package coldstart

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// startWithoutGateway initializes a coordinator, and starts none of four gateways.
func startWithoutGateway(t *testing.T) *clustertest.Cluster {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.GatewayCount, options.Peers, options.StartsNoNode = 4, localcluster.GeneratePeers(4), true
	})
	c.Require(c.StartNode("coordinator-0"))
	c.WaitUntil(func() error {
		return clusterclient.Bootstrap(t.Context(), c.GetPool(), []string{getLinkAddress(c, "coordinator-0")}, c.Options.Settings, &wire.Credential{AccessKey: c.Manifest().S3.AccessKey})
	})
	return c
}

func getLinkAddress(c *clustertest.Cluster, name string) string {
	return c.GetNodeFlag(name, "--link-address")
}

func waitForCatalogLog(c *clustertest.Cluster, isExpected func(client.CatalogLog) bool) (log client.CatalogLog) {
	c.T.Helper()
	c.WaitUntil(func() error {
		log = client.CatalogLog{}
		if c.RequireOperatorCommand(cliutil.ExitSuccess, &log, "log-stores", "list"); len(log.Groups) == 0 || !isExpected(log) {
			return fmt.Errorf("the catalog's log is %+v", log)
		}
		return nil
	})
	return log
}

// returnToDiskWithoutStores stores a file, kills the three gateways with the root group's stores, and starts the coordinator
// from its disk of before the first gateway. The fourth gateway keeps running, or else starts for the first time.
func returnToDiskWithoutStores(t *testing.T, isFourthGatewayNew bool) (c *clustertest.Cluster, path string, storeGateways []string) {
	c = startWithoutGateway(t)
	restoreDisks := copyCoordinatorDisks(c)
	storeGateways = c.ListNodes(localcluster.RoleGateway)[:3]
	c.ApplyToNodes(c.StartNode, slices.Concat(storeGateways, c.ListNodes(localcluster.RolePeer))...)
	waitForCatalogLog(c, func(log client.CatalogLog) bool {
		return !slices.ContainsFunc(log.Groups, func(group client.LogGroup) bool { return len(group.Copies) < 3 || group.IsChanging })
	})
	path = "/v1/files/" + c.Upload(clustertest.MakeContent(100)).Hash
	if !isFourthGatewayNew {
		c.Require(c.StartNode("gateway-3"))
		c.WaitForAnswer(3, http.MethodPut, "/v1/files", clustertest.MakeContent(100))
	}
	c.ApplyToNodes(c.KillNode, slices.Concat(storeGateways, c.ListNodes(localcluster.RolePeer))...)
	restoreDisks()
	c.Require(c.StartNode("coordinator-0"))
	if isFourthGatewayNew {
		c.Require(c.StartNode("gateway-3"))
	}
	return c, path, storeGateways
}

// requireUnavailable reads from the fourth gateway.
func requireUnavailable(c *clustertest.Cluster, path string) {
	c.T.Helper()
	var response clustertest.Response
	c.WaitUntil(func() (err error) {
		response, err = c.SendRequest(3, http.MethodGet, path, nil)
		return err
	})
	if response.StatusCode != http.StatusServiceUnavailable {
		c.T.Fatalf("a read has status %d; expected 503", response.StatusCode)
	}
}

func TestRootWithoutStoreRegistersNoGateway(t *testing.T) {
	c := startWithoutGateway(t)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "create", "early")
	request := &wire.UpdateDirectoryRequest{RegisterGateway: &wire.IncarnationChange{Address: getLinkAddress(c, "gateway-0"), Id: 1}}
	if _, err := wire.UpdateDirectory.Call(t.Context(), c.Client().GetLeader(wire.RootGroup), request); link.GetCode(err) != link.CodeUnavailable {
		t.Errorf("the registration returned %v; expected %v", err, link.CodeUnavailable)
	}
	if _, err := wire.GetShardStatus.Call(t.Context(), c.GetPool().Get(getLinkAddress(c, "coordinator-0")), &wire.ShardRequest{}); link.GetCode(err) != link.CodeNotLeader {
		t.Errorf("a shard without a store returned %v; expected %v", err, link.CodeNotLeader)
	}
}

func TestGatewayWithoutLogHaltsDiskFromBeforeFirstStores(t *testing.T) {
	c, path, storeGateways := returnToDiskWithoutStores(t, false)
	waitForRefillAdvice(c)
	// The confirmation is false.
	waitForCatalogLog(c, func(log client.CatalogLog) bool {
		c.RequireOperatorCommand(cliutil.ExitUnavailable, nil, "log-stores", "refill", "--confirm-current", "--wait=1s")
		return log.State == client.LogHalted
	})
	requireUnavailable(c, path)
	c.ApplyToNodes(c.StartNode, slices.Concat(storeGateways, c.ListNodes(localcluster.RolePeer))...)
	c.DestroyNodes("coordinator-0")
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore")
	c.RequireStatus(http.StatusOK, http.MethodGet, path, nil)
}

// waitForRefillAdvice waits until the root group waits for the operator's confirmation.
func waitForRefillAdvice(c *clustertest.Cluster) {
	c.T.Helper()
	waitForCatalogLog(c, func(log client.CatalogLog) bool {
		return log.Groups[wire.RootGroup].State == client.LogWaiting && strings.Contains(log.Groups[wire.RootGroup].Reason, "log-stores refill")
	})
}

func TestNewGatewayAloneDoesNotStartDiskFromBeforeFirstStores(t *testing.T) {
	c, path, storeGateways := returnToDiskWithoutStores(t, true)
	waitForRefillAdvice(c)
	requireUnavailable(c, path)
	c.ApplyToNodes(c.StartNode, slices.Concat(storeGateways, c.ListNodes(localcluster.RolePeer))...)
	if response := c.WaitForAnswer(3, http.MethodGet, path, nil); response.StatusCode != http.StatusOK {
		t.Errorf("the acknowledged %s has status %d", path, response.StatusCode)
	}
}

func TestCoordinatorThatRestartsBeforeFirstGatewayStartsOnceConfirmed(t *testing.T) {
	c := startWithoutGateway(t)
	c.Require(c.KillNode("coordinator-0"))
	c.ApplyToNodes(c.StartNode, append(c.ListNodes(localcluster.RolePeer), "coordinator-0", "gateway-0")...)
	waitForRefillAdvice(c)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "log-stores", "refill", "--confirm-current", "--wait=1m")
	c.Upload(clustertest.MakeContent(100))
}
