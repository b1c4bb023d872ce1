//go:build unix

package recovery

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Three holders missed the delete, so the first run of recover disputes the second upload. The next run finds the MAC.
func TestDisputedGenerationIsNotAbsentAfterEarlierOneIsDeleted(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Spare = localcluster.GeneratePeers(12), 3
	})
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	backupPath, withFirst, withMACs, others := c.takeBackup(), holders[:3], holders[3:], c.listOtherPeers(holders)
	// Without the other peers, no repair has a destination.
	c.ApplyToNodes(c.KillNode, others...)
	c.ApplyToNodes(c.KillNode, withFirst...)
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, len(withFirst))
	c.ApplyToNodes(c.StartNode, others...)
	c.waitForRunningPeers()
	c.ApplyToNodes(c.KillNode, withMACs...)
	c.waitForRunningPeers()
	c.Upload(file.Content)
	c.restoreBackup(backupPath, withFirst...)
	if report := c.runRecoverWithAnyExitCode(); report.DuplicateFiles != 1 {
		t.Fatalf("recover reported %+v; expected one duplicate", report)
	}
	c.ApplyToNodes(c.KillNode, others...)
	c.ApplyToNodes(c.StartNode, withMACs...)
	c.waitForRunningPeers()
	c.WaitUntil(func() error {
		report := c.runRecoverWithAnyExitCode()
		status, err := wire.GetRecoveryStatus.Call(t.Context(), c.Client().GetLeader(wire.GetShardGroup(0)), &wire.ShardRequest{})
		if err == nil && status.History.GetMayLackFiles() {
			err = fmt.Errorf("the recovery has not ended; recover reported %+v", report)
		}
		return err
	})
	response, err := c.SendRequest(0, http.MethodGet, getFilePath(file), nil)
	if c.Require(err); response.StatusCode == http.StatusNotFound {
		t.Fatalf("the file has status 404, and its copies are on %v", c.ListDiskCopies(file))
	}
	c.ApplyToNodes(c.StartNode, others...)
	c.waitUntilReadable(file)
}

// recordOnlyCopy runs recover until it has verified the copy of the only running peer.
func (c testCluster) recordOnlyCopy() {
	c.T.Helper()
	c.WaitUntil(func() error {
		var report operator.RecoveryReport
		err := json.Unmarshal(c.RunCommand("recover", "--json", "--cluster-file", c.Manifest().ClusterFile).Output, &report)
		if err == nil && (report.UnconfirmedFiles == 0 || report.AwaitedPeers > 5) {
			err = fmt.Errorf("recover reported %+v; expected unconfirmed files of an inventoried peer", report)
		}
		return err
	})
}

func TestTombstoneClearsRecordOfWrongShardCopy(t *testing.T) {
	for name, test := range map[string]struct {
		lostCount     uint32
		restoredCount string
	}{"fewer shards": {2, "1"}, "more shards": {1, "2"}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = test.lostCount })
			file, withMACs := c.uploadToShard(1, 2), c.ListNodes(localcluster.RolePeer)[1:]
			staleHolder := c.listOtherPeers(withMACs)[0]
			c.ApplyToNodes(c.KillNode, staleHolder)
			c.deleteByHash(file)
			c.WaitForDiskCopies(file, 1)
			c.killHolders(withMACs)
			c.wipeCoordinators()
			c.ApplyToNodes(c.StartNode, staleHolder)
			var credential struct{ Token string }
			c.RequireOperatorCommand(cliutil.ExitSuccess, &credential, "restore", "--no-backup", "--shards", test.restoredCount, "--target", "6")
			c.recordOnlyCopy()
			c.ApplyToNodes(c.StartNode, withMACs...)
			c.waitForRecovery()
			c.waitUntilAbsent(file, "Bearer "+credential.Token)
		})
	}
}

// The second run of recover records the first generation's copy after the first run has decided the second generation.
func TestTombstoneOfDecidedGenerationClearsRecordOfEarlierOne(t *testing.T) {
	c := startCluster(t, nil)
	backupPath := c.takeBackup()
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	staleHolder, withMACs := holders[0], slices.Clone(holders[1:])
	// This leaves the first generation without a MAC of its own, as a delete of an earlier release does.
	c.ApplyToNodes(c.KillNode, staleHolder)
	c.forgeLaterGeneration(file, withMACs)
	c.restoreBackup(backupPath, withMACs...)
	c.runRecoverWithAnyExitCode()
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, 1)
	c.restoreBackup(backupPath)
	c.runRecoverWithAnyExitCode()
	c.ApplyToNodes(c.KillNode, withMACs...)
	c.ApplyToNodes(c.StartNode, staleHolder)
	c.recordOnlyCopy()
	c.ApplyToNodes(c.StartNode, withMACs...)
	c.waitForRecovery()
	c.waitUntilAbsent(file, "Bearer "+c.Manifest().Token)
}

func (c testCluster) waitUntilAbsent(file clustertest.File, authorization string) {
	c.T.Helper()
	c.WaitUntil(func() error {
		response, err := c.SendRequest(0, http.MethodGet, getFilePath(file), nil, "Authorization", authorization)
		if err == nil && response.StatusCode != http.StatusNotFound {
			err = fmt.Errorf("the deleted file has status %d; expected 404", response.StatusCode)
		}
		return err
	})
}
