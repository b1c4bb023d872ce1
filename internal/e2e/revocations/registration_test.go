//go:build unix

package revocations

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

// The root group's voters are the first three coordinators, and the shard's the last three. Only the root group keeps its quorum.
func TestRegistrationAloneConfirmsNoShard(t *testing.T) {
	for name, resumeGateway := range map[string]func(g testGateway, restoreDisk func()){
		"RemovedWhileRunning": func(g testGateway, _ func()) { g.ApplyToNodes(g.ResumeNode, g.name) },
		"OldDisk":             func(g testGateway, restoreDisk func()) { restoreDisk(); g.ApplyToNodes(g.StartNode, g.name) },
		"EmptyDisk":           func(g testGateway, _ func()) { g.ApplyToNodes(g.WipeNode, g.name); g.ApplyToNodes(g.StartNode, g.name) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, func(options *localcluster.Options) {
				options.CoordinatorCount, options.Settings.ShardCount, options.Settings.ReplicaCount = 4, 1, 3
			})
			g, shardVoters := getGateway(c, 2), c.ListNodes(localcluster.RoleCoordinator)[2:]
			kept, _ := uploadToAllPeers(c)
			deleted, holders := uploadToAllPeers(c)
			restoreDisk := g.copyDisk(deleted)
			c.ApplyToNodes(c.KillNode, holders[0])
			c.ApplyToNodes(c.PauseNode, g.name)
			c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "gateways", "remove", g.address, "--confirm-stopped")
			getGateway(c, 0).deleteFile(deleted)
			newer := createCredential(c)
			c.ApplyToNodes(c.KillNode, shardVoters...)
			waitForLeaderCount(c, 1)

			resumeGateway(g, restoreDisk)
			g.withCredential(newer).waitForStatus("/v1/limits", http.StatusOK)
			c.ApplyToNodes(c.StartNode, holders[0])
			waitForCopy(c, holders[0], deleted)
			g.waitForStatus(getPath(deleted), http.StatusServiceUnavailable)
			g.waitForFile(kept)
			others := c.ListNodes(localcluster.RoleGateway)[:2]
			c.ApplyToNodes(c.KillNode, others...)
			waitForCopy(c, holders[0], deleted)
			g.waitForStatus(getPath(deleted), http.StatusServiceUnavailable)
			c.ApplyToNodes(c.StartNode, slices.Concat(others, shardVoters)...)
			g.waitForStatus(getPath(deleted), http.StatusNotFound)
		})
	}
}

func TestDeletesAndRevocationsAwaitOnlyGatewaysWithoutStopRecord(t *testing.T) {
	c := startCluster(t, 3, nil)
	g, revoked := getGateway(c, 2), createCredential(c)
	file, holders := uploadToAllPeers(c)
	g.waitForFile(file)
	c.ApplyToNodes(c.KillNode, holders[0], g.name)
	id, body := owner.ComputeGatewayID(g.address).String(), string(c.RequireStatus(http.StatusAccepted, http.MethodDelete, getPath(file), nil).Body)
	if !strings.Contains(body, id) || strings.Contains(body, g.address) {
		t.Errorf("the pending delete has the body %s; expected the ID %s and no address", body, id)
	}
	if result := c.RunCommand("credentials", "revoke", revoked.AccessKey, "--cluster-file", c.Manifest().ClusterFile); result.ExitCode != cliutil.ExitUnavailable ||
		!strings.Contains(result.Log, g.address) {
		t.Errorf("the revocation has exit code %d and the log %q; expected it to await %s", result.ExitCode, result.Log, g.address)
	}
	c.RequireOperatorCommand(cliutil.ExitConflict, nil, "gateways", "remove", g.address)

	c.ApplyToNodes(c.StartNode, g.name)
	g.waitForStatus("/healthz", http.StatusOK)
	g.withCredential(revoked).waitForStatus("/v1/limits", http.StatusUnauthorized)
	c.RequireOperatorCommand(cliutil.ExitConflict, nil, "gateways", "remove", g.address, "--confirm-stopped")
	c.ApplyToNodes(c.StopNode, g.name)
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, getPath(file), nil)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", revoked.AccessKey)

	// The stop record does not cover the next incarnation.
	c.ApplyToNodes(c.StartNode, g.name)
	g.waitForStatus("/healthz", http.StatusOK)
	c.ApplyToNodes(c.PauseNode, g.name)
	c.RequireStatus(http.StatusAccepted, http.MethodDelete, getPath(file), nil)
	c.ApplyToNodes(c.ResumeNode, g.name)
	g.waitForStatus(getPath(file), http.StatusNotFound)
	c.ApplyToNodes(c.StopNode, g.name)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "gateways", "remove", g.address)
}

// The gateway receives nothing that differs from an outage of the other servers, so it keeps serving the file.
func TestGatewayThatIsCutOffKeepsDeletePending(t *testing.T) {
	c := startCluster(t, 2, nil)
	g := getGateway(c, 1)
	file, holders := uploadToAllPeers(c)
	g.waitForFile(file)
	c.ApplyToNodes(c.KillNode, holders[0])
	c.ApplyToNodes(c.PauseNode, g.name)
	if result := c.RunCommand("gateways", "remove", g.address, "--cluster-file", c.Manifest().ClusterFile); result.ExitCode != cliutil.ExitConflict ||
		!strings.Contains(result.Log, "--confirm-stopped") {
		t.Errorf("the removal has exit code %d and the log %q; expected a refusal that names --confirm-stopped", result.ExitCode, result.Log)
	}
	c.RequireStatus(http.StatusAccepted, http.MethodDelete, getPath(file), nil)
	c.ApplyToNodes(c.ResumeNode, g.name)
	getGateway(c, 0).deleteFile(file)
	c.ApplyToNodes(c.KillNode, slices.Concat(c.ListNodes(localcluster.RoleCoordinator), []string{getGateway(c, 0).name}, holders[1:])...)
	c.ApplyToNodes(c.StartNode, holders[0])
	waitForCopy(c, holders[0], file)
	g.waitForStatus(getPath(file), http.StatusServiceUnavailable)
}

// Deletes do not await a removed gateway, whose own directory still lists it.
func TestRemovedGatewayServesNoPublicReadAfterItsStart(t *testing.T) {
	c := startCluster(t, 2, allowPublicReads)
	g := getGateway(c, 1)
	file, holders := uploadToAllPeers(c)
	g.waitForFile(file)
	c.ApplyToNodes(c.KillNode, holders[0], g.name)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "gateways", "remove", g.address, "--confirm-stopped")
	getGateway(c, 0).deleteFile(file)
	c.ApplyToNodes(c.KillNode, append(c.ListNodes(localcluster.RoleCoordinator), getGateway(c, 0).name)...)
	c.ApplyToNodes(c.StartNode, g.name, holders[0])
	waitForCopy(c, holders[0], file)
	g.waitForStatus(getPath(file), http.StatusServiceUnavailable)
}

// The gateways hold the log that their stop records need, so the last ones may fail to record theirs.
func TestAllGatewaysStopAtOnce(t *testing.T) {
	c := startCluster(t, 3, nil)
	file, _ := uploadToAllPeers(c)
	gateways := c.ListNodes(localcluster.RoleGateway)
	failures := make([]error, len(gateways))
	var stops sync.WaitGroup
	for index, name := range gateways {
		stops.Go(func() { failures[index] = c.StopNode(name) })
	}
	stops.Wait()
	c.Require(errors.Join(failures...))
	c.ApplyToNodes(c.StartNode, gateways...)
	getGateway(c, 0).waitForFile(file)
	getGateway(c, 0).deleteFile(file)
}
