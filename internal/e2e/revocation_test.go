//go:build unix

package e2e

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func startThreePeerCluster(t *testing.T) *testCluster {
	t.Helper()
	return startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(3), 3
	})
}

// requireRefusedEnrollment starts a new peer, and expects it to end with the gateway's refusal.
func (c *testCluster) requireRefusedEnrollment(invitation string) {
	c.T.Helper()
	ctx, cancel := context.WithTimeout(c.T.Context(), clustertest.WaitTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, clustertest.Executable, "peer", "--data-directory", c.T.TempDir(), "--invitation", invitation).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "is revoked") {
		c.T.Fatalf("a new peer with the revoked invitation ended with %v:\n%s", err, output)
	}
}

func TestRevokedInvitationKeepsItsPeersUntilConfirmedExpulsion(t *testing.T) {
	// The invited peers share a computer, so their declared groups count only in a cluster that has too few others.
	c := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(3), 3
		for index := range options.Peers {
			options.Peers[index].Stopped = true
		}
	})
	invitation := c.CreateInvitation()
	var directory string
	var stop func()
	for index := range 3 {
		directory = t.TempDir()
		stop = c.startVolunteer(directory, "--invitation", invitation, fmt.Sprint("--isp=isp-", index), fmt.Sprint("--time-zone=", 4*index))
	}
	c.WaitForPeersOnline(3)
	file := c.UploadOnce(clustertest.MakeContent(1000))

	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "revoke", "invitation", invitation)
	stop()
	c.startVolunteer(directory, "--invitation", invitation)
	c.requireRefusedEnrollment(invitation)
	err := clustertest.RunOperatorCommand(t.Context(), c.Manifest().ClusterFile, cliutil.ExitSuccess, nil, "revoke", "invitation", invitation, "--expel-peers")
	if text := fmt.Sprint(err); !strings.Contains(text, "3 online peers") || !strings.Contains(text, "1 files") {
		t.Fatalf("the unconfirmed expulsion returned %v; expected a refusal that counts 3 online peers and 1 file", err)
	}
	c.WaitForPeersOnline(3)
	c.Require(c.CheckRead(file))

	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "revoke", "invitation", invitation, "--expel-peers", "--confirm")
	c.WaitForPeersOnline(0)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "readmit", "invitation", invitation)
	c.RequireOperatorCommand(cliutil.ExitNotFound, nil, "readmit", "invitation", invitation)
	c.requireRefusedEnrollment(invitation)
	c.startVolunteer(directory)
	c.waitUntilReadable(file)
}

func TestRevocationOfLastReachableHolderNeedsConfirmation(t *testing.T) {
	c := startThreePeerCluster(t)
	file, peers := c.uploadToAll(clustertest.MakeContent(1000)), c.ListNodes(localcluster.RolePeer)
	for _, name := range peers[:2] {
		c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "revoke", "peer", name)
	}
	c.RequireOperatorCommand(cliutil.ExitConflict, nil, "revoke", "peer", peers[2])
	c.Require(c.CheckRead(file))
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "revoke", "peer", peers[2], "--confirm")
	c.WaitForPeersOnline(0)
	c.ApplyToNodes(c.KillNode, peers[2])
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "readmit", "peer", peers[2])
	c.RequireOperatorCommand(cliutil.ExitNotFound, nil, "readmit", "peer", peers[2])
	c.ApplyToNodes(c.StartNode, peers[2])
	c.waitUntilReadable(file)
}

func TestClusterWithFilesRefusesReplayClockAndHistory(t *testing.T) {
	c := startThreePeerCluster(t)
	c.UploadOnce(clustertest.MakeContent(1000))
	root := c.Client().GetLeader(wire.RootGroup)
	_, clockErr := wire.UpdateDirectory.Call(t.Context(), root, &wire.UpdateDirectoryRequest{Clock: &wire.Clock{PolicyMs: 1}})
	_, importErr := wire.ImportHistory.Call(t.Context(), root, &wire.ImportHistoryRequest{Last: true})
	if link.GetCode(clockErr) != link.CodeConflict || link.GetCode(importErr) != link.CodeConflict {
		t.Errorf("setting the clock returned %v and the import %v; expected two conflicts", clockErr, importErr)
	}
	directory, err := wire.UpdateDirectory.Call(t.Context(), root, &wire.UpdateDirectoryRequest{})
	if c.Require(err); directory.Clock != nil {
		t.Errorf("the clock is %v; expected none", directory.Clock)
	}
}

func TestLaggingCoordinatorDoesNotUndoReadmission(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.Peers = 3, localcluster.GeneratePeers(4)
	})
	peer := c.ListNodes(localcluster.RolePeer)[0]
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "revoke", "peer", peer, "--confirm")
	c.WaitForPeersOnline(3)
	c.ApplyToNodes(c.KillNode, peer, "coordinator-2")
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "readmit", "peer", peer)
	// The restarted coordinator answers before it can catch up.
	c.ApplyToNodes(c.PauseNode, "coordinator-0", "coordinator-1")
	c.ApplyToNodes(c.StartNode, "coordinator-2")
	time.Sleep(3 * time.Second)
	c.ApplyToNodes(c.ResumeNode, "coordinator-0", "coordinator-1")
	c.WaitForPeersOnline(3)
	c.ApplyToNodes(c.StartNode, peer)
	c.WaitForPeersOnline(4)
}
