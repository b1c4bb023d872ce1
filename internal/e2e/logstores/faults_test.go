//go:build unix

package logstores

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

// runStoreFault writes while the third of three stores is faulty. It then makes that store the only copy of the
// catalog, to show that the store has caught up.
func (c *cluster) runStoreFault(beginFault, endFault func(name string) error) {
	addresses, coordinators := c.listLinkAddresses(c.ListNodes(localcluster.RoleGateway)...), c.ListNodes(localcluster.RoleCoordinator)
	c.ApplyToNodes(c.KillNode, coordinators...)
	restoreOldDisks := c.CopyDisks(coordinators...)
	c.ApplyToNodes(c.StartNode, coordinators...)
	c.waitForStores(addresses...)

	c.Require(beginFault("gateway-2"))
	c.writeObjects()
	c.requireObjects()
	hasNoLag := func(group client.LogGroup) bool {
		logCopy := findCopy(group, addresses[2])
		return logCopy.State == client.LogCopyCurrent && *logCopy.LagEntries == 0
	}
	if log := c.waitForGroups(func(client.LogGroup) bool { return true }); len(slices.DeleteFunc(log.Groups, hasNoLag)) == 0 {
		c.T.Fatal("the faulty store is reported to have every entry")
	}

	c.Require(endFault("gateway-2"))
	c.waitForGroups(hasNoLag)
	c.ApplyToNodes(c.KillNode, coordinators...)
	restoreOldDisks()
	c.DestroyNodes("gateway-0", "gateway-1")
	c.ApplyToNodes(c.StartNode, coordinators...)
	c.refillStores() // The disks are old, but the store's later log wins.
	c.requireObjects()
	c.writeObjects()
}

func TestKilledStoreCatchesUp(t *testing.T) {
	c := startCluster(t, 3, 3)
	c.runStoreFault(c.KillNode, c.StartNode)
}

func TestStalledStoreCatchesUp(t *testing.T) {
	c := startCluster(t, 3, 3)
	c.runStoreFault(c.PauseNode, c.ResumeNode)
}

func TestWipedStoreIsRefilled(t *testing.T) {
	c := startCluster(t, 3, 3)
	c.runStoreFault(c.WipeNode, c.StartNode)
}

func TestCatalogWaitsForTwoOfThreeStoresAndStatusSaysSo(t *testing.T) {
	c := startCluster(t, 3, 3)
	if output := string(c.RequireCommand(cliutil.ExitSuccess, "status")); !strings.Contains(output, "the catalog waits while two are down") {
		t.Errorf("status does not state the limit of three stores:\n%s", output)
	}
	c.ApplyToNodes(c.KillNode, "gateway-1", "gateway-2")
	c.WaitUntil(func() error {
		log, err := c.API.GetCatalogLog(t.Context())
		if problems := strings.Join(log.Problems, "\n"); !strings.Contains(problems, "every group: waiting: 1 of 3 log stores are current") {
			return errors.Join(err, fmt.Errorf("the gateway reports the problems %q", problems))
		}
		return nil
	})
	// Nothing can end the wait, so any timeout shows it.
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := c.API.CreateBucket(ctx, "second"); err == nil {
		t.Error("a change was acknowledged by one of three stores")
	}
	c.Require(c.StartNode("gateway-1"))
	c.writeObjects()
	c.requireObjects()
}

func TestServiceReturnsAfterEveryGatewayIsDestroyed(t *testing.T) {
	for name, restartedCount := range map[string]int{"election": 1, "cold start": 3} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 3)
			gateways, coordinators := c.ListNodes(localcluster.RoleGateway), c.ListNodes(localcluster.RoleCoordinator)
			remove := append([]string{"log-stores", "remove"}, c.listLinkAddresses(gateways...)...)
			c.RequireOperatorCommand(cliutil.ExitConflict, nil, append(remove, "--confirm-destroyed")...)
			leader, err := c.FindLeader(t.Context(), 0)
			c.Require(err)
			c.ApplyToNodes(c.WipeNode, gateways...)
			restarted := slices.Repeat(coordinators, 2)[slices.Index(coordinators, leader):][:restartedCount]
			c.ApplyToNodes(c.KillNode, restarted...)
			c.ApplyToNodes(c.StartNode, restarted...)

			httpAddress := c.SelectAddress()
			address := c.startServer("gateway", "--http-address", httpAddress).linkAddress
			c.API = c.Connect("http://" + httpAddress)
			c.WaitUntil(func() error {
				log := c.waitForGroups(func(group client.LogGroup) bool { return group.State == client.LogWaiting })
				if !slices.ContainsFunc(log.Stores, func(store client.LogStore) bool { return store.Address == address }) {
					return fmt.Errorf("the new gateway is not among the stores %v", log.Stores)
				}
				return nil
			})
			c.RequireOperatorCommand(cliutil.ExitUnavailable, nil, append(remove, "--wait=2s")...)
			c.RequireOperatorCommand(cliutil.ExitSuccess, nil, append(remove, "--confirm-destroyed", "--wait=1m")...)
			c.waitForStores(address)
			c.WaitUntil(func() error { return c.API.CreateBucket(t.Context(), "second") })

			// Peers find the new gateway only through an address that they know.
			c.Require(c.StartNode("gateway-0"))
			c.requireObjects()
			c.writeObjects()
		})
	}
}

func TestOneCoordinatorAndOneGatewayLoseEachDiskInTurn(t *testing.T) {
	c := startCluster(t, 1, 1)
	for range 2 {
		c.DestroyNodes("gateway-0")
		c.writeObjects()
		c.waitForStores(c.listLinkAddresses("gateway-0")...)
		c.DestroyNodes("coordinator-0")
		c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore")
		c.requireObjects()
	}
	c.writeObjects()
}

func TestServiceReturnsAfterAHostWithOneOfTwoStoresAndAVoterIsDestroyed(t *testing.T) {
	c := startCluster(t, 3, 2, func(options *localcluster.Options) { options.Settings.IsTrial = new(false) })
	addresses := c.listLinkAddresses("gateway-0", "gateway-1")
	c.waitForStores(addresses...)
	c.writeObjects()
	c.ApplyToNodes(c.KillNode, c.ListServers()...)
	c.ApplyToNodes(c.StartNode, "coordinator-1", "coordinator-2", "gateway-0")
	c.waitForGroups(func(group client.LogGroup) bool { return strings.Contains(group.Reason, "every voter must answer") })
	// The command requires a running store, and a gateway serves HTTP only after it has started its own.
	c.WaitUntil(func() error { _, err := c.SendRequest(0, http.MethodGet, "/healthz", nil); return err })
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "log-stores", "remove", "--confirm-destroyed", "--wait=1m", addresses[1])
	c.requireObjects()
	c.writeObjects()
}
