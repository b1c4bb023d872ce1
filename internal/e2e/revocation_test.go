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
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, executable, "peer", "--data-directory", c.t.TempDir(), "--invitation", invitation).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "is revoked") {
		c.t.Fatalf("a new peer with the revoked invitation ended with %v:\n%s", err, output)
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
	invitation := c.createInvitation()
	var directory string
	var stop func()
	for index := range 3 {
		directory = t.TempDir()
		stop = c.startVolunteer(directory, "--invitation", invitation, fmt.Sprint("--isp=isp-", index), fmt.Sprint("--time-zone=", 4*index))
	}
	c.waitForPeersOnline(3)
	file := c.upload(makeContent(1000))

	c.runOperatorCommand(cliutil.ExitSuccess, nil, "revoke", "invitation", invitation)
	stop()
	c.startVolunteer(directory, "--invitation", invitation)
	c.requireRefusedEnrollment(invitation)
	err := tryOperatorCommand(t.Context(), c.Manifest().ClusterFile, cliutil.ExitSuccess, nil, "revoke", "invitation", invitation, "--expel-peers")
	if text := fmt.Sprint(err); !strings.Contains(text, "3 online peers") || !strings.Contains(text, "1 files") {
		t.Fatalf("the unconfirmed expulsion returned %v; expected a refusal that counts 3 online peers and 1 file", err)
	}
	c.waitForPeersOnline(3)
	c.require(c.checkRead(file))

	c.runOperatorCommand(cliutil.ExitSuccess, nil, "revoke", "invitation", invitation, "--expel-peers", "--confirm")
	c.waitForPeersOnline(0)
	c.runOperatorCommand(cliutil.ExitSuccess, nil, "readmit", "invitation", invitation)
	c.runOperatorCommand(cliutil.ExitNotFound, nil, "readmit", "invitation", invitation)
	c.requireRefusedEnrollment(invitation)
	c.startVolunteer(directory)
	c.waitUntilReadable(file)
}

func TestRevocationOfLastReachableHolderNeedsConfirmation(t *testing.T) {
	c := startThreePeerCluster(t)
	file, peers := c.uploadToAll(makeContent(1000)), c.listNodes(localcluster.RolePeer)
	for _, name := range peers[:2] {
		c.runOperatorCommand(cliutil.ExitSuccess, nil, "revoke", "peer", name)
	}
	c.runOperatorCommand(cliutil.ExitConflict, nil, "revoke", "peer", peers[2])
	c.require(c.checkRead(file))
	c.runOperatorCommand(cliutil.ExitSuccess, nil, "revoke", "peer", peers[2], "--confirm")
	c.waitForPeersOnline(0)
	c.forNodes(c.KillNode, peers[2])
	c.runOperatorCommand(cliutil.ExitSuccess, nil, "readmit", "peer", peers[2])
	c.runOperatorCommand(cliutil.ExitNotFound, nil, "readmit", "peer", peers[2])
	c.forNodes(c.StartNode, peers[2])
	c.waitUntilReadable(file)
}

func TestClusterWithFilesRefusesReplayClockAndHistory(t *testing.T) {
	c := startThreePeerCluster(t)
	c.upload(makeContent(1000))
	root := c.Client().GetLeader(wire.RootGroup)
	_, clockErr := wire.UpdateDirectory.Call(t.Context(), root, &wire.UpdateDirectoryRequest{Clock: &wire.Clock{PolicyMs: 1}})
	_, importErr := wire.ImportHistory.Call(t.Context(), root, &wire.ImportHistoryRequest{Last: true})
	if link.GetCode(clockErr) != link.CodeConflict || link.GetCode(importErr) != link.CodeConflict {
		t.Errorf("setting the clock returned %v and the import %v; expected two conflicts", clockErr, importErr)
	}
	directory, err := wire.UpdateDirectory.Call(t.Context(), root, &wire.UpdateDirectoryRequest{})
	if c.require(err); directory.Clock != nil {
		t.Errorf("the clock is %v; expected none", directory.Clock)
	}
}

func TestLaggingCoordinatorDoesNotUndoReadmission(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.Peers = 3, localcluster.GeneratePeers(4)
	})
	peer := c.listNodes(localcluster.RolePeer)[0]
	c.runOperatorCommand(cliutil.ExitSuccess, nil, "revoke", "peer", peer, "--confirm")
	c.waitForPeersOnline(3)
	c.forNodes(c.KillNode, peer, "coordinator-2")
	c.runOperatorCommand(cliutil.ExitSuccess, nil, "readmit", "peer", peer)
	// The restarted coordinator answers before it can catch up.
	c.forNodes(c.PauseNode, "coordinator-0", "coordinator-1")
	c.forNodes(c.StartNode, "coordinator-2")
	time.Sleep(3 * time.Second)
	c.forNodes(c.ResumeNode, "coordinator-0", "coordinator-1")
	c.waitForPeersOnline(3)
	c.forNodes(c.StartNode, peer)
	c.waitForPeersOnline(4)
}
