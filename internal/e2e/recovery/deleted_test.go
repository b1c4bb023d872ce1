//go:build unix

package recovery

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// beginOutage stops the coordinators, and starts a holder of deleted. It returns once that peer alone serves kept.
func (c testCluster) beginOutage(holder string, kept clustertest.File) {
	c.ApplyToNodes(c.KillNode, c.coordinators...)
	c.ApplyToNodes(c.KillNode, c.peers...)
	c.ApplyToNodes(c.StartNode, holder)
	c.requireFiles(kept)
}

func TestRefusedUploadIsNotServedAfterDelete(t *testing.T) {
	c := startCluster(t, nil)
	kept, holders := c.uploadToAll(clustertest.MakeContent(1000))
	c.ApplyToNodes(c.PauseNode, holders[2:]...)
	var refused clustertest.File
	// A peer can still store an upload just after the signal.
	c.WaitUntil(func() error {
		refused.Content = clustertest.MakeContent(1000)
		refused.Hash = fmt.Sprintf("%x", sha256.Sum256(refused.Content))
		response, err := c.SendRequest(0, http.MethodPut, "/v1/files", refused.Content)
		if err == nil && response.StatusCode != http.StatusServiceUnavailable {
			err = fmt.Errorf("the upload to two peers has status %d; expected 503", response.StatusCode)
		}
		return err
	})
	c.ApplyToNodes(c.KillNode, holders...)
	c.deleteByHash(refused)
	c.beginOutage(holders[0], kept)
	c.requireUnavailable(getFilePath(refused))
}

func TestDeletesAroundLossAreNotUndoneByOutage(t *testing.T) {
	c := startCluster(t, nil)
	kept, _ := c.uploadNewFile()
	deletedBefore, holders := c.uploadNewFile()
	backupPath := c.TakeBackup()
	deletedAfter, _ := c.uploadNewFile()
	c.killHolders(holders[0])
	c.loseServers(backupPath)
	c.deleteByHash(deletedBefore)
	c.loseServers(c.TakeBackup())
	c.deleteByHash(c.Upload(deletedAfter.Content))
	c.beginOutage(holders[0], kept)
	c.requireUnavailable(getFilePath(deletedBefore))
	c.requireUnavailable(getFilePath(deletedAfter))
}

func TestRecoverKeepsBlockedFileUntilTakedownIsLiftedOrRepeated(t *testing.T) {
	c := startCluster(t, nil)
	lifted, _ := c.uploadNewFile()
	repeated, _ := c.uploadNewFile()
	takeDown := func(file clustertest.File) {
		c.RequireCommand(cliutil.ExitSuccess, "takedown", file.Hash, "--reason=Disputed")
	}
	lift := func(file clustertest.File) { c.RequireCommand(cliutil.ExitSuccess, "takedown", file.Hash, "--lift") }
	takeDown(lifted)
	takeDown(repeated)
	backupPath := c.TakeBackup()
	for _, file := range []clustertest.File{lifted, repeated} {
		c.WaitForDiskCopies(file, 0)
		lift(file)
		c.uploadToAll(file.Content)
	}
	c.loseServers(backupPath)

	var report operator.RecoveryReport
	if c.RequireOperatorCommand(cliutil.ExitDegraded, &report, "recover"); report.BlockedFiles != 2 || report.RemovedCopies != 0 {
		t.Fatalf("recover reported %+v; expected 2 blocked files and no removal", report)
	}
	lift(lifted)
	takeDown(repeated)
	c.requireRecovery(1, "--finish")
	c.requireFiles(lifted)
	c.WaitForDiskCopies(repeated, 0)
}

// requireUnservedInOutage stops the catalog, and starts holders that have missed the delete of file.
func (c testCluster) requireUnservedInOutage(file clustertest.File, holders []string) {
	c.T.Helper()
	c.ApplyToNodes(c.KillNode, c.coordinators...)
	c.ApplyToNodes(c.StartNode, holders...)
	view := presence.NewView(c.GetPool(), nil)
	defer view.Close()
	view.SetGateways(c.getAddresses(c.gateways...), c.Options.Settings.GetHeartbeatInterval())
	c.WaitUntil(func() error {
		if onlineCount := len(view.ListOnlinePeers()); onlineCount != len(c.peers) {
			return fmt.Errorf("%d peers are online; expected %d", onlineCount, len(c.peers))
		}
		return nil
	})
	for index := range c.gateways {
		response, err := c.SendRequest(index, http.MethodGet, getFilePath(file), nil)
		if c.Require(err); response.StatusCode == http.StatusOK {
			c.T.Errorf("gateway %d serves content whose takedown is complete", index)
		}
	}
}

func TestRepeatedTakedownAwaitsGatewaysAfterLoss(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		useTwelvePeers(options)
		options.GatewayCount = 2
	})
	file := c.makeFile(0)
	c.RequireCommand(cliutil.ExitSuccess, "takedown", file.Hash, "--reason=Disputed")
	backupPath := c.TakeBackup()
	c.RequireCommand(cliutil.ExitSuccess, "takedown", file.Hash, "--lift")
	_, holders := c.uploadToAll(file.Content)
	c.killHolders(holders...)
	c.loseServers(backupPath)
	for index := range c.gateways {
		c.WaitForAnswer(index, http.MethodGet, "/v1/buckets", nil)
	}
	c.RequireCommand(cliutil.ExitSuccess, "takedown", file.Hash, "--reason=Disputed")
	c.requireUnservedInOutage(file, holders)
}

// The takedowns of both files are lost in their own shard, and complete in shard 0.
func TestTakedownThatOnlyOtherShardsKeptIsResumed(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = 2 })
	recorded, forgotten := c.makeFile(1), c.makeFile(1)
	c.uploadToAll(recorded.Content)
	c.loseChangesOfShard(func() {
		c.uploadToAll(forgotten.Content)
		c.ApplyToNodes(c.KillNode, c.peers[0])
		for _, file := range []clustertest.File{recorded, forgotten} {
			c.RequireCommand(cliutil.ExitSuccess, "takedown", file.Hash, "--reason=Disputed")
		}
	})
	c.startPeers(c.peers[0])
	c.requireBothFilesBlocked(recorded, forgotten)
	// The lost time may have lifted the takedown before it stored this copy.
	var report operator.RecoveryReport
	if c.RequireOperatorCommand(cliutil.ExitDegraded, &report, "recover"); report.BlockedFiles != 1 || report.RemovedCopies != 0 {
		t.Errorf("recover reported %+v; expected 1 blocked file and no removal", report)
	}
}

// requireBothFilesBlocked waits for the resumption of both files' takedowns, and then repeats that of recorded.
func (c testCluster) requireBothFilesBlocked(recorded, unrecorded clustertest.File) {
	c.T.Helper()
	c.waitForCompleteTakedowns(1)
	c.waitForStatus(http.StatusNotFound, getFilePath(recorded))
	c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(unrecorded), nil)
	c.waitForTakedowns("pending", 1)
	c.RequireCommand(cliutil.ExitSuccess, "takedown", recorded.Hash, "--reason=Disputed")
	c.waitForCompleteTakedowns(2)
	c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(recorded), nil)
	c.WaitForDiskCopies(recorded, 0)
}

// waitForStatus sends a GET of path to each gateway, until it has expectedStatus.
func (c testCluster) waitForStatus(expectedStatus int, path string) {
	c.T.Helper()
	for index := range c.gateways {
		c.WaitUntil(func() error {
			response, err := c.SendRequest(index, http.MethodGet, path, nil)
			if err == nil && response.StatusCode != expectedStatus {
				err = fmt.Errorf("GET %s has status %d at gateway %d; expected %d", path, response.StatusCode, index, expectedStatus)
			}
			return err
		})
	}
}

// Shard 1 has the file and a name, and lacks the takedown. The lost time could have lifted that, and uploaded both again.
func TestSuspendedTakedownHidesFileAndKeepsNameUntilLift(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount, options.GatewayCount = 2, 2 })
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	file, _ := c.uploadToAll(c.makeFile(1).Content)
	objectPath := getObjectPath(c.makeKey("kept", 1))
	c.RequireStatus(http.StatusOK, http.MethodPut, objectPath, file.Content)
	c.loseChangesOfShard(func() {})
	// The gateways cache the location and the content.
	c.waitForStatus(http.StatusOK, objectPath)
	c.commitFinishedTakedown(file)

	var report operator.RecoveryReport
	if c.RequireOperatorCommand(cliutil.ExitDegraded, &report, "recover", "--forget-lost", "--finish"); report.SuspendedTakedowns != 1 || report.IsFinished {
		t.Errorf("recover reported %+v; expected 1 suspended takedown and an unfinished recovery", report)
	}
	c.RequireCommand(cliutil.ExitUnavailable, "takedown", file.Hash, "--receipt")
	c.waitForStatus(http.StatusNotFound, getFilePath(file))
	c.waitForStatus(http.StatusUnavailableForLegalReasons, objectPath)
	c.RequireStatus(http.StatusUnavailableForLegalReasons, http.MethodPut, "/v1/files", file.Content)
	c.ApplyToNodes(c.KillNode, c.coordinators...)
	c.requireUnavailable(getFilePath(file))
	c.startPeers(c.coordinators...)
	c.waitForStatus(http.StatusNotFound, getFilePath(file))

	c.RequireCommand(cliutil.ExitSuccess, "takedown", file.Hash, "--lift")
	c.requireFiles(file)
	c.waitForStatus(http.StatusOK, objectPath)
	c.requireRecovery(0, "--finish")
}

func (c testCluster) waitForCompleteTakedowns(expectedCount int) {
	c.T.Helper()
	c.waitForTakedowns("complete", expectedCount)
}

func (c testCluster) waitForTakedowns(state string, expectedCount int) {
	c.T.Helper()
	c.WaitUntil(func() error {
		if listing := c.WaitForAnswer(0, http.MethodGet, "/v1/takedowns", nil).Body; bytes.Count(listing, fmt.Appendf(nil, `"state":%q`, state)) != expectedCount {
			return fmt.Errorf("the takedowns are %s; expected %d in state %s", listing, expectedCount, state)
		}
		return nil
	})
}

func TestRestoredTakedownKeepsItsCompletionTime(t *testing.T) {
	c := startCluster(t, nil)
	file := c.makeFile(0)
	readCompletionTime := func() time.Time {
		c.waitForCompleteTakedowns(1)
		var receipt client.Receipt
		c.Require(json.Unmarshal(c.WaitForAnswer(0, http.MethodGet, getFilePath(file)+"/takedown", nil).Body, &receipt))
		return receipt.CompletedAt
	}
	c.RequireCommand(cliutil.ExitSuccess, "takedown", file.Hash, "--reason=Disputed")
	expected := readCompletionTime()
	c.loseServers(c.TakeBackup())
	if actual := readCompletionTime(); expected.IsZero() || !actual.Equal(expected) {
		t.Errorf("completed_at is %v after the restore; expected %v", actual, expected)
	}
}

func TestRestoredTakedownHidesLaterUploadInOutage(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		useTwelvePeers(options)
		options.GatewayCount = 2
	})
	file := c.makeFile(0)
	c.RequireCommand(cliutil.ExitSuccess, "takedown", file.Hash, "--reason=Disputed")
	backupPath := c.TakeBackup()
	c.RequireCommand(cliutil.ExitSuccess, "takedown", file.Hash, "--lift")
	_, holders := c.uploadToAll(file.Content)
	c.killHolders(holders...)
	c.loseServers(backupPath)
	c.waitForCompleteTakedowns(1)
	c.requireUnservedInOutage(file, holders)
}

// Shard 0 keeps a pending takedown of a file of shard 1, and the lift of one that shard 1 still has.
func TestPendingAndLiftedTakedownsAreResumedAfterMixedLoss(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount, options.GatewayCount = 2, 2 })
	pending, lifted := c.makeFile(1), c.makeFile(1)
	c.RequireCommand(cliutil.ExitSuccess, "takedown", lifted.Hash, "--reason=Disputed")
	c.loseChangesOfShard(func() {
		c.uploadToAll(pending.Content)
		c.RequireCommand(cliutil.ExitSuccess, "takedown", lifted.Hash, "--lift")
		c.ApplyToNodes(c.KillNode, c.gateways[1])
		c.RequireCommand(cliutil.ExitUnavailable, "takedown", pending.Hash, "--reason=Disputed")
	})
	c.waitForCompleteTakedowns(1)
	c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(pending), nil)
	c.WaitUntil(func() error {
		response, err := c.SendRequest(0, http.MethodPut, "/v1/files", lifted.Content)
		if err == nil && response.StatusCode != http.StatusCreated {
			err = fmt.Errorf("the upload after the lift has status %d; expected 201", response.StatusCode)
		}
		return err
	})
}

// The recovery starts at once, without awaiting the resumption of the takedown.
func TestRecoverAdoptsNoFileThatAnotherShardBlocks(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = 2 })
	file := c.makeFile(1)
	c.loseChangesOfShard(func() {
		_, holders := c.uploadToAll(file.Content)
		c.ApplyToNodes(c.KillNode, holders...)
		c.RequireCommand(cliutil.ExitSuccess, "takedown", file.Hash, "--reason=Disputed")
		c.ApplyToNodes(c.KillNode, c.coordinators...)
		c.ApplyToNodes(c.StartNode, holders...)
	})
	var report operator.RecoveryReport
	if c.RequireOperatorCommand(cliutil.ExitDegraded, &report, "recover"); report.BlockedFiles != 1 || report.RemovedCopies != 0 {
		t.Errorf("recover reported %+v; expected 1 blocked file and no removal", report)
	}
}

// commitFinishedTakedown gives shard 0 the record that it has of a finished takedown if only shard 1, which has file, has had a loss.
// The leader of shard 0 does not resume that record.
func (c testCluster) commitFinishedTakedown(file clustertest.File) {
	c.T.Helper()
	fileID, err := hex.DecodeString(file.FileID)
	c.Require(err)
	hash, nowMs := sha256.Sum256(file.Content), time.Now().UnixMilli()
	request := &wire.SyncTakedownRequest{BlockedFileId: fileID, Command: &wire.SetTakedown{Takedown: &wire.Takedown{
		FileId: fileID, Sha256: hash[:], FileShard: 1, Number: 1, Stage: wire.Takedown_STAGE_COMPLETE,
		Reason: "Disputed", Start: &wire.TakedownRequest{TimeMs: nowMs}, CompletedMs: nowMs,
	}}}
	c.WaitUntil(func() error {
		_, err := wire.SyncTakedown.Call(c.T.Context(), c.Client().GetLeader(wire.GetShardGroup(0)), request)
		return err
	})
}

func TestRecoverRestoresTakedownThatNoLeaderResumes(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = 2 })
	recorded, forgotten := c.makeFile(1), c.makeFile(1)
	c.uploadToAll(recorded.Content)
	c.loseChangesOfShard(func() { c.uploadToAll(forgotten.Content) })
	c.commitFinishedTakedown(recorded)
	c.commitFinishedTakedown(forgotten)
	var report operator.RecoveryReport
	if c.RequireOperatorCommand(cliutil.ExitDegraded, &report, "recover"); report.BlockedFiles != 1 || report.SuspendedTakedowns != 1 || report.RecoveredFiles != 0 {
		t.Errorf("recover reported %+v; expected 1 blocked file, 1 suspended takedown and no recovered file", report)
	}
	c.requireBothFilesBlocked(recorded, forgotten)
}

func TestShardThatAloneHadLossServesNoBlockedFileBeforeRecover(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = 2 })
	recorded, forgotten := c.makeFile(1), c.makeFile(1)
	c.uploadToAll(recorded.Content)
	c.loseChangesOfShard(func() { c.uploadToAll(forgotten.Content) })
	c.commitFinishedTakedown(recorded)
	c.commitFinishedTakedown(forgotten)
	c.waitForStatus(http.StatusNotFound, getFilePath(forgotten))
	c.requireBothFilesBlocked(recorded, forgotten)
}

// Each read follows its record at once, so at least one precedes the leader's next comparison of takedowns.
func TestShardThatLacksTakedownServesNoContentBeforeResumption(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = 2 })
	var files []clustertest.File
	for range 8 {
		files = append(files, c.Upload(c.makeFile(1).Content))
	}
	c.loseChangesOfShard(func() {})
	c.requireFiles(files...)
	var symptom error
	for _, file := range files {
		c.commitFinishedTakedown(file)
		if c.WaitForAnswer(0, http.MethodGet, getFilePath(file), nil).StatusCode == http.StatusOK {
			symptom = fmt.Errorf("file %s is served, although shard 0 has its complete takedown", file.Hash)
		}
	}
	testutil.ExpectFailure(t, "a shard that has lost a takedown serves the content until that resumes", symptom)
}
