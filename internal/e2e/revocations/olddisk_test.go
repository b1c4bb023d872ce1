//go:build unix

package revocations

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestGatewayOnOldDiskProxiesReadsToRunningGateway(t *testing.T) {
	c := startCluster(t, 3, useThreeCoordinators)
	old, coordinators := getGateway(c, 0), c.ListNodes(localcluster.RoleCoordinator)
	deleted, holders := uploadToAllPeers(c)
	// The second is too large for a response in memory.
	kept, large := c.Upload(clustertest.MakeContent(1000)), c.Upload(clustertest.MakeContent(9<<20))
	revoked := createCredential(c)
	restoreDisk := old.copyDisk(deleted)
	c.ApplyToNodes(c.KillNode, holders[0])
	old.deleteFile(deleted)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", revoked.AccessKey)
	newer := createCredential(c)

	c.ApplyToNodes(c.KillNode, coordinators...)
	restoreDisk()
	c.ApplyToNodes(c.StartNode, old.name, holders[0])
	waitForCopy(c, holders[0], deleted)
	old.withCredential(newer).waitForFile(kept)
	old.waitForFile(large)
	old.waitForStatus(getPath(deleted), http.StatusServiceUnavailable)
	old.withCredential(revoked).waitForStatus(getPath(kept), http.StatusUnauthorized)
	old.waitForStatus("/healthz", http.StatusServiceUnavailable)
	if response := c.WaitForAnswer(old.index, http.MethodGet, getPath(kept), nil, "Range", "bytes=5-9"); !bytes.Equal(response.Body, kept.Content[5:10]) {
		t.Errorf("a range has status %d and the body %q", response.StatusCode, response.Body)
	}

	c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RoleGateway)[1:]...)
	waitForCopy(c, holders[0], deleted)
	for _, g := range []testGateway{old, old.withCredential(revoked), old.withCredential(newer)} {
		for _, path := range []string{getPath(kept), getPath(deleted), "/v1/limits"} {
			g.waitForStatus(path, http.StatusServiceUnavailable)
		}
	}

	c.ApplyToNodes(c.StartNode, slices.Concat(coordinators, c.ListNodes(localcluster.RoleGateway)[1:])...)
	old.waitForStatus(getPath(deleted), http.StatusNotFound)
	old.withCredential(revoked).waitForStatus(getPath(kept), http.StatusUnauthorized)
	old.withCredential(newer).waitForFile(kept)
}

// disconnectPeers pauses peers until the gateway has closed their links, so that no call waits in their sockets.
func disconnectPeers(c *clustertest.Cluster, peers ...string) (reconnect func()) {
	// Just after a gateway's start, a shard leader also counts peers with open links as not online.
	c.WaitForPeersOnline(len(c.Options.Peers))
	c.ApplyToNodes(c.PauseNode, peers...)
	c.WaitForPeersOnline(len(c.Options.Peers) - len(peers))
	return func() { c.ApplyToNodes(c.ResumeNode, peers...) }
}

func stopPeers(c *clustertest.Cluster, peers ...string) (restart func()) {
	c.ApplyToNodes(c.KillNode, peers...)
	return func() { c.ApplyToNodes(c.StartNode, peers...) }
}

// Nothing that runs knows of the delete or the revocation.
func TestSoleGatewayOnOldDiskAnswersNothingWithoutQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		isolatePeers func(*clustertest.Cluster, ...string) func()
		configure    func(*localcluster.Options)
	}{
		"PeersKeptRunning": {disconnectPeers, nil},
		"PeersRestarted":   {stopPeers, nil},
		"PublicReads":      {stopPeers, allowPublicReads},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, test.configure)
			g, revoked, coordinators := getGateway(c, 0), createCredential(c), c.ListNodes(localcluster.RoleCoordinator)
			kept, _ := uploadToAllPeers(c)
			deleted, holders := uploadToAllPeers(c)
			restoreDisk := g.copyDisk(deleted)
			returnPeers := test.isolatePeers(c, holders...)
			g.deleteFile(deleted)
			c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", revoked.AccessKey)
			c.ApplyToNodes(c.KillNode, coordinators...)
			restoreDisk()
			returnPeers()
			// The first start must leave nothing on the disk that the second trusts.
			for range 2 {
				c.ApplyToNodes(c.KillNode, g.name)
				c.ApplyToNodes(c.StartNode, g.name)
				for _, holder := range holders {
					waitForCopy(c, holder, deleted)
				}
				for _, path := range []string{getPath(deleted), getPath(kept), "/healthz"} {
					g.waitForStatus(path, http.StatusServiceUnavailable)
				}
				g.withCredential(revoked).waitForStatus("/v1/limits", http.StatusServiceUnavailable)
			}
			c.ApplyToNodes(c.StartNode, coordinators...)
			g.waitForStatus(getPath(deleted), http.StatusNotFound)
			g.withCredential(revoked).waitForStatus("/v1/limits", http.StatusUnauthorized)
			g.waitForFile(kept)
		})
	}
}

// The coordinator that keeps running was paused during the delete and the revocation.
func TestCoordinatorWithoutQuorumConfirmsNoGateway(t *testing.T) {
	c := startCluster(t, 1, useThreeCoordinators)
	g, revoked, coordinators := getGateway(c, 0), createCredential(c), c.ListNodes(localcluster.RoleCoordinator)
	deleted, holders := uploadToAllPeers(c)
	restoreDisk := g.copyDisk(deleted)
	c.ApplyToNodes(c.KillNode, holders[0])
	c.ApplyToNodes(c.PauseNode, coordinators[2])
	g.deleteFile(deleted)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", revoked.AccessKey)
	restoreDisk()
	c.ApplyToNodes(c.KillNode, coordinators[:2]...)
	c.ApplyToNodes(c.ResumeNode, coordinators[2])
	waitForLeaderCount(c, 0)
	c.ApplyToNodes(c.StartNode, g.name, holders[0])
	waitForCopy(c, holders[0], deleted)
	g.waitForStatus(getPath(deleted), http.StatusServiceUnavailable)
	g.withCredential(revoked).waitForStatus("/v1/limits", http.StatusServiceUnavailable)
	c.ApplyToNodes(c.StartNode, coordinators[:2]...)
	g.waitForStatus(getPath(deleted), http.StatusNotFound)
	g.withCredential(revoked).waitForStatus("/v1/limits", http.StatusUnauthorized)
}

// The holder confirmed its removal, so the catalog lists no dead copy of the file.
func TestHolderOnOldDiskRevivesNoFileAtRestartedGateway(t *testing.T) {
	c := startCluster(t, 1, func(options *localcluster.Options) { options.Settings.ShardCount = 1 })
	g := getGateway(c, 0)
	kept, _ := uploadToAllPeers(c)
	deleted, holders := uploadToAllPeers(c)
	c.ApplyToNodes(c.KillNode, holders[0])
	restoreDisk := c.CopyDisks(holders[0])
	c.ApplyToNodes(c.StartNode, holders[0])
	g.deleteFile(deleted)
	c.WaitUntil(func() error {
		page, err := wire.ListDeadCopies.Call(t.Context(), c.Client().GetLeader(wire.GetShardGroup(0)), &wire.ListDeadCopiesRequest{})
		if err == nil && len(page.Tombstones)+len(page.VolumeIds) > 0 {
			err = fmt.Errorf("the shard lists %v", page)
		}
		return err
	})
	c.ApplyToNodes(c.KillNode, g.name)
	c.ApplyToNodes(c.StartNode, g.name)
	g.waitForFile(kept)
	c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RoleCoordinator)...)
	restoreDisk()
	c.ApplyToNodes(c.StartNode, holders[0])
	waitForCopy(c, holders[0], deleted)
	g.waitForFile(kept)
	g.waitForStatus(getPath(deleted), http.StatusServiceUnavailable)
}

func TestTrustDiskServesReadsWithoutQuorum(t *testing.T) {
	c := startCluster(t, 1, nil)
	g, coordinators := getGateway(c, 0), c.ListNodes(localcluster.RoleCoordinator)
	file, _ := uploadToAllPeers(c)
	c.ApplyToNodes(c.KillNode, append(coordinators, g.name)...)
	arguments := append(c.GetNode(g.name).Command[1:], "--trust-disk")
	kill := c.StartCommand(c.NewCommand(arguments...))
	g.waitForFile(file)
	g.waitForStatus("/healthz", http.StatusOK)

	kill()
	c.ApplyToNodes(c.StartNode, g.name)
	g.waitForStatus(getPath(file), http.StatusServiceUnavailable)

	c.ApplyToNodes(c.KillNode, g.name)
	c.StartCommand(c.NewCommand(arguments...))
	g.waitForFile(file)
	c.ApplyToNodes(c.StartNode, coordinators...)
	g.deleteFile(file)
	g.waitForStatus(getPath(file), http.StatusNotFound)
}

func TestConfirmedGatewaysServeFromCachesWithoutCatalogAndHolders(t *testing.T) {
	c := startCluster(t, 2, func(options *localcluster.Options) { options.GatewayCacheBytes = 16 << 20 })
	file, holders := uploadToAllPeers(c)
	gateways := []testGateway{getGateway(c, 0), getGateway(c, 1)}
	for _, g := range gateways {
		g.waitForFile(file)
	}
	c.ApplyToNodes(c.KillNode, slices.Concat(holders, c.ListNodes(localcluster.RoleCoordinator))...)
	for _, g := range gateways {
		g.waitForLeasesToEnd()
	}
	for _, g := range gateways {
		g.waitForFile(file)
	}
}
