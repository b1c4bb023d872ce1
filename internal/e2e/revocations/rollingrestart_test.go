//go:build unix

package revocations

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/logstore"
)

// moveLogToStandaloneStores makes the catalog independent of the gateways.
func moveLogToStandaloneStores(c *clustertest.Cluster) {
	var addresses []string
	for range logstore.MaxStoreCount {
		addresses = append(addresses, c.SelectAddress())
		c.StartCommand(c.NewCommand("log-store", "--cluster-file", c.Manifest().ClusterFile, "--data-directory", c.T.TempDir(), "--link-address", addresses[len(addresses)-1]))
	}
	c.WaitUntil(func() error {
		var log client.CatalogLog
		c.RequireOperatorCommand(cliutil.ExitSuccess, &log, "log-stores", "list")
		if len(log.Groups) == 0 || slices.ContainsFunc(log.Groups, func(group client.LogGroup) bool {
			return group.State != client.LogHealthy || group.IsChanging || len(group.Copies) != len(addresses) ||
				slices.ContainsFunc(group.Copies, func(logCopy client.LogCopy) bool { return !slices.Contains(addresses, logCopy.Address) })
		}) {
			return fmt.Errorf("a group does not have only the stores %v: %+v", addresses, log)
		}
		return nil
	})
}

// Two gateways restart in turn, and receive nothing that differs from an outage of the catalog. The catalog is in fact only cut off from them,
// and each is removed while it is stopped. The two sides take turns to run, which is all that the partition needs.
func TestRollingRestartBehindPartitionServesNoDeletedFileAndNoRevokedToken(t *testing.T) {
	c := startCluster(t, 3, func(options *localcluster.Options) { options.Settings.ShardCount = 1 })
	moveLogToStandaloneStores(c)
	first, second, reachable := getGateway(c, 0), getGateway(c, 1), getGateway(c, 2)
	majority, revoked := append(c.ListNodes(localcluster.RoleCoordinator), reachable.name), createCredential(c)
	kept, _ := uploadToAllPeers(c)
	deleted, holders := uploadToAllPeers(c)
	first.withCredential(revoked).waitForFile(deleted)
	second.withCredential(revoked).waitForFile(deleted)
	c.ApplyToNodes(c.KillNode, append([]string{holders[0]}, majority...)...)

	restartAfterRemoval := func(restarted, running testGateway, change func()) {
		c.ApplyToNodes(c.StopNode, restarted.name)
		c.ApplyToNodes(c.PauseNode, running.name)
		c.ApplyToNodes(c.StartNode, majority...)
		c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "gateways", "remove", restarted.address, "--confirm-stopped")
		change()
		c.ApplyToNodes(c.KillNode, majority...)
		c.ApplyToNodes(c.ResumeNode, running.name)
		c.ApplyToNodes(c.StartNode, restarted.name)
	}
	restartAfterRemoval(first, second, func() {})
	first.waitForFile(kept)
	first.waitForStatus("/healthz", http.StatusServiceUnavailable)
	restartAfterRemoval(second, first, func() {
		reachable.deleteFile(deleted)
		c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", revoked.AccessKey)
	})
	c.ApplyToNodes(c.StartNode, holders[0])
	waitForCopy(c, holders[0], deleted)
	for _, g := range []testGateway{first, second} {
		g.waitForStatus(getPath(deleted), http.StatusServiceUnavailable)
		g.withCredential(revoked).waitForStatus(getPath(kept), http.StatusServiceUnavailable)
	}

	// A gateway that serves from all that this side knows gives both wrong answers.
	c.ApplyToNodes(c.KillNode, second.name)
	c.StartCommand(c.NewCommand(append(c.GetNode(second.name).Command[1:], "--trust-disk")...))
	second.withCredential(revoked).waitForFile(deleted)
}
