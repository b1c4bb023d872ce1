//go:build unix

package recovery

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// restoreShardCount runs restore and recover. It returns the new Authorization header once every shard's recovery has ended.
func (c testCluster) restoreShardCount(shardCount string) (authorization string) {
	c.T.Helper()
	c.wipeCoordinators()
	var credential struct{ Token string }
	c.RequireOperatorCommand(cliutil.ExitSuccess, &credential, "restore", "--no-backup", "--shards", shardCount, "--target", "6")
	c.waitForRecovery()
	return "Bearer " + credential.Token
}

// waitForRecovery runs recover until every shard's recovery has ended.
func (c testCluster) waitForRecovery() {
	c.T.Helper()
	c.WaitUntil(func() error {
		var recovery operator.RecoveryReport
		var check operator.CheckReport
		flags := []string{"--json", "--cluster-file", c.Manifest().ClusterFile}
		// A gateway restarts when it learns the shard count, which can fail either command.
		_ = json.Unmarshal(c.RunCommand(append([]string{"recover"}, flags...)...).Output, &recovery)
		err := json.Unmarshal(c.RunCommand(append([]string{"fsck"}, flags...)...).Output, &check)
		if err == nil && (recovery.PeersListed != 6 || recovery.PeersFailed+recovery.UnverifiedFiles+check.RecoveringShards > 0) {
			err = fmt.Errorf("recover reported %+v and fsck %+v; expected a finished recovery from six peers", recovery, check)
		}
		return err
	})
}

func (c testCluster) uploadToShard(shard, shardCount uint32) clustertest.File {
	for {
		file, _ := c.uploadToAll(clustertest.MakeContent(100))
		fileID, err := hex.DecodeString(file.FileID)
		if c.Require(err); wire.GetFileShard([32]byte(fileID), shardCount) == shard {
			return file
		}
	}
}

func (c testCluster) waitForFinalStatus(method, path string, body []byte, authorization string) (status int) {
	c.T.Helper()
	c.WaitUntil(func() error {
		response, err := c.SendRequest(0, method, path, body, "Authorization", authorization)
		if status = response.StatusCode; err == nil && (status == http.StatusServiceUnavailable || status == http.StatusAccepted) {
			err = fmt.Errorf("%s %s has status %d", method, path, status)
		}
		return err
	})
	return status
}

func TestFileOfWrongShardIsNotAbsent(t *testing.T) {
	for name, test := range map[string]struct {
		lostCount     uint32
		restoredCount string
	}{"fewer shards": {2, "1"}, "more shards": {1, "2"}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = test.lostCount })
			deleted, uploaded := c.uploadToShard(1, 2), c.uploadToShard(1, 2)
			authorization := c.restoreShardCount(test.restoredCount)
			requireStatus := func(expected int, method, path string, body []byte) {
				t.Helper()
				if status := c.waitForFinalStatus(method, path, body, authorization); status != expected {
					t.Fatalf("%s %s has status %d; expected %d", method, path, status, expected)
				}
			}
			requireStatus(http.StatusOK, http.MethodGet, getFilePath(deleted), nil)
			requireStatus(http.StatusOK, http.MethodGet, getFilePath(uploaded), nil)
			var check operator.CheckReport
			if c.RequireOperatorCommand(cliutil.ExitDegraded, &check, "fsck"); check.UnrecordedCopies == 0 {
				t.Fatalf("fsck reported %+v; expected unrecorded copies", check)
			}

			requireStatus(http.StatusCreated, http.MethodPut, "/v1/files", deleted.Content)
			requireStatus(http.StatusNoContent, http.MethodDelete, getFilePath(deleted), nil)
			requireStatus(http.StatusCreated, http.MethodPut, "/v1/files", uploaded.Content)
			c.runRecover(cliutil.ExitDegraded)
			if _ = json.Unmarshal(c.RunCommand("fsck", "--json", "--cluster-file", c.Manifest().ClusterFile).Output, &check); test.lostCount == 2 && check.UnrecordedCopies != 0 {
				t.Fatalf("fsck reported %+v; expected no unrecorded copy after the uploads", check)
			}
			requireStatus(http.StatusNotFound, http.MethodGet, getFilePath(deleted), nil)
			requireStatus(http.StatusOK, http.MethodGet, getFilePath(uploaded)+"/copies", nil)

			// The second upload is in a wrong shard after the correction.
			authorization = c.restoreShardCount(fmt.Sprint(test.lostCount))
			requireStatus(http.StatusOK, http.MethodGet, getFilePath(uploaded), nil)
		})
	}
}

// runOfflineHolderScenario returns the status of a wrong shard's file whose holders return only after recover.
func runOfflineHolderScenario(t *testing.T, hasOnlineFile bool, lostCount uint32, restoredCount string) (status int) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.Settings.ShardCount, options.Settings.Target = lostCount, 3
	})
	file := c.uploadToShard(1, 2)
	holders := c.WaitForHolders(file, "online", 3)
	c.ApplyToNodes(c.KillNode, holders...)
	if hasOnlineFile {
		c.waitForRunningPeers()
		c.uploadToShard(1, 2)
	}
	c.wipeCoordinators()
	var credential struct{ Token string }
	c.RequireOperatorCommand(cliutil.ExitSuccess, &credential, "restore", "--no-backup", "--shards", restoredCount, "--target", "3")
	return c.readAfterReturnOfHolders(file, holders, "Bearer "+credential.Token)
}

// readAfterReturnOfHolders runs recover, starts the three holders, and returns 404 if any read then gets it.
func (c testCluster) readAfterReturnOfHolders(file clustertest.File, holders []string, authorization string) (status int) {
	c.WaitUntil(func() error {
		var report operator.RecoveryReport
		err := json.Unmarshal(c.RunCommand("recover", "--json", "--cluster-file", c.Manifest().ClusterFile).Output, &report)
		if err == nil && (report.PeersListed != 3 || report.PeersFailed != 0 || report.AwaitedPeers != 3) {
			err = fmt.Errorf("recover reported %+v; expected three listed and three awaited peers", report)
		}
		return err
	})
	c.ApplyToNodes(c.StartNode, holders...)
	// The recovery ends within a sweep of the holders' inventories, if it ends.
	for deadline := time.Now().Add(8 * time.Second); status != http.StatusNotFound && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		status = c.waitForFinalStatus(http.MethodGet, getFilePath(file), nil, authorization)
	}
	c.waitForRecovery()
	return status
}

func TestReturningHolderOfWrongShardEndsNoRecovery(t *testing.T) {
	if status := runOfflineHolderScenario(t, true, 2, "1"); status != http.StatusOK {
		t.Fatalf("the file has status %d; expected 200", status)
	}
}

func TestOnlyFileOfWrongShardWithOfflineHoldersIsNotAbsent(t *testing.T) {
	for name, lostCount := range map[string]uint32{"fewer shards": 2, "more shards": 1} {
		t.Run(name, func(t *testing.T) {
			if status := runOfflineHolderScenario(t, false, lostCount, fmt.Sprint(3-lostCount)); status != http.StatusOK {
				t.Fatalf("the file has status %d; expected 200", status)
			}
		})
	}
}

// runCorrectingRestoreScenario returns the status of a file that was stored under a wrong shard count, and whose holders return
// after the restore of an earlier backup and recover.
func runCorrectingRestoreScenario(t *testing.T, stopsGateways bool) (status int) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = 2 })
	backupPath, file, peers := c.takeBackup(), c.uploadToShard(1, 2), c.ListNodes(localcluster.RolePeer)
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, 0)
	authorization, holders, others := c.restoreShardCount("1"), peers[:3], peers[3:]
	c.ApplyToNodes(c.KillNode, others...)
	if status := c.waitForFinalStatus(http.MethodPut, "/v1/files", file.Content, authorization); status != http.StatusCreated && status != http.StatusOK {
		t.Fatalf("the upload has status %d", status)
	}
	var stoppedGateways []string
	if stopsGateways {
		stoppedGateways = c.ListNodes(localcluster.RoleGateway)
	}
	c.killHolders(slices.Concat(holders, stoppedGateways))
	c.wipeCoordinators()
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", backupPath)
	c.ApplyToNodes(c.StartNode, slices.Concat(stoppedGateways, others)...)
	return c.readAfterReturnOfHolders(file, holders, "Bearer "+c.Manifest().Token)
}

func TestFileOfWrongShardWithOfflineHoldersOutlastsCorrectingRestore(t *testing.T) {
	if status := runCorrectingRestoreScenario(t, false); status != http.StatusOK {
		t.Fatalf("the file has status %d; expected 200", status)
	}
}

func TestFileOfWrongShardOutlastsCorrectingRestoreWithoutGateways(t *testing.T) {
	var symptom error
	if status := runCorrectingRestoreScenario(t, true); status != http.StatusOK {
		symptom = fmt.Errorf("the file has status %d", status)
	}
	testutil.ExpectIntermittentFailure(t, "a file of a wrong shard answers 404 if restore did not learn of the wrong count", symptom)
}

// runWrongShardDeleteScenario uploads and deletes a wrong shard's file, and returns its status after the correcting restore.
func runWrongShardDeleteScenario(t *testing.T, offlineHolderCount int) (status int) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = 2 })
	file, other := c.uploadToShard(1, 2), c.uploadToShard(1, 2)
	offlineHolders := c.WaitForHolders(file, "online", 6)[:offlineHolderCount]
	authorization := c.restoreShardCount("1")
	c.ApplyToNodes(c.KillNode, offlineHolders...)
	if status := c.waitForFinalStatus(http.MethodPut, "/v1/files", file.Content, authorization); status != http.StatusCreated {
		t.Fatalf("the upload has status %d; expected 201", status)
	}
	if status := c.waitForFinalStatus(http.MethodDelete, getFilePath(file), nil, authorization); status != http.StatusNoContent {
		t.Fatalf("the delete has status %d; expected 204", status)
	}
	// The second upload's copies are removed after the delete's answer.
	c.WaitUntil(func() error {
		if copyCount := len(c.ListDiskCopies(file)); copyCount > offlineHolderCount {
			return fmt.Errorf("%d copies are stored; expected %d", copyCount, offlineHolderCount)
		}
		return nil
	})
	c.ApplyToNodes(c.StartNode, offlineHolders...)
	authorization = c.restoreShardCount("2")
	if status = c.waitForFinalStatus(http.MethodGet, getFilePath(file), nil, authorization); status != http.StatusNotFound {
		return status
	}
	c.WaitForDiskCopies(file, 0)
	c.waitForFinalStatus(http.MethodPut, "/v1/files", file.Content, authorization)
	authorization = c.restoreShardCount("2")
	for _, stored := range []clustertest.File{file, other} {
		if status := c.waitForFinalStatus(http.MethodGet, getFilePath(stored), nil, authorization); status != http.StatusOK {
			t.Fatalf("the stored file %s has status %d; expected 200", stored.Hash, status)
		}
	}
	return status
}

func TestDeleteOfWrongShardFileOutlastsCorrectingRestore(t *testing.T) {
	if status := runWrongShardDeleteScenario(t, 0); status != http.StatusNotFound {
		t.Fatalf("the deleted file has status %d; expected 404", status)
	}
}

func TestDeleteOfWrongShardFileCoversOfflineHolders(t *testing.T) {
	if status := runWrongShardDeleteScenario(t, 2); status != http.StatusNotFound {
		t.Fatalf("the deleted file has status %d; expected 404", status)
	}
}

// startClusterWithMissedWrongShardDelete deletes a wrong shard's file while offlineCount of its three earlier holders are offline, and starts them.
func startClusterWithMissedWrongShardDelete(t *testing.T, offlineCount int) (testCluster, clustertest.File) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount, options.Settings.Target = 2, 3 })
	file := c.uploadToShard(1, 2)
	holders := c.WaitForHolders(file, "online", 3)[:offlineCount]
	authorization := c.restoreShardCount("1")
	c.ApplyToNodes(c.KillNode, holders...)
	c.waitForFinalStatus(http.MethodPut, "/v1/files", file.Content, authorization)
	if status := c.waitForFinalStatus(http.MethodDelete, getFilePath(file), nil, authorization); status != http.StatusNoContent {
		t.Fatalf("the delete has status %d; expected 204", status)
	}
	c.WaitForDiskCopies(file, len(holders))
	c.ApplyToNodes(c.StartNode, holders...)
	return c, file
}

func TestRecoverRemovesWrongShardCopiesOfDeletedFile(t *testing.T) {
	for name, offlineCount := range map[string]int{"with MAC": 2, "without MAC": 3} {
		t.Run(name, func(t *testing.T) {
			c, file := startClusterWithMissedWrongShardDelete(t, offlineCount)
			c.waitForRecovery()
			c.WaitForDiskCopies(file, 0)
			if status := c.waitForFinalStatus(http.MethodGet, getFilePath(file), nil, c.restoreShardCount("2")); status != http.StatusNotFound {
				t.Fatalf("the deleted file has status %d; expected 404", status)
			}
		})
	}
}

func TestRecoverRepeatsDeleteInVolumeOfMissingShard(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = 2 })
	file, offlineHolders := c.uploadToShard(1, 2), c.ListNodes(localcluster.RolePeer)[:2]
	c.ApplyToNodes(c.KillNode, offlineHolders...)
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, len(offlineHolders))
	c.wipeCoordinators()
	c.ApplyToNodes(c.StartNode, offlineHolders...)
	if status := c.waitForFinalStatus(http.MethodGet, getFilePath(file), nil, c.restoreShardCount("1")); status != http.StatusNotFound {
		t.Fatalf("the deleted file has status %d; expected 404", status)
	}
	var symptom error
	if copyCount := len(c.ListDiskCopies(file)); copyCount > 0 {
		symptom = fmt.Errorf("%d copies are stored", copyCount)
	}
	testutil.ExpectFailure(t, "a deleted file's copies stay in a volume of a shard that the cluster lacks", symptom)
}

func TestDeleteOfWrongShardFileThatEveryHolderMissed(t *testing.T) {
	c, file := startClusterWithMissedWrongShardDelete(t, 3)
	var symptom error
	if status := c.waitForFinalStatus(http.MethodGet, getFilePath(file), nil, c.restoreShardCount("2")); status != http.StatusNotFound {
		symptom = fmt.Errorf("the deleted file has status %d", status)
	}
	testutil.ExpectFailure(t, "a restore recovers a deleted file from a wrong shard's copies whose holders all missed the delete", symptom)
}

// The backup has the files, the tombstones delete them, and their last uploads are in other shards' volumes.
func TestFileThatWasUploadedAgainToWrongShardIsNotAbsent(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = 2 })
	files := make([]clustertest.File, 30)
	for index := range files {
		files[index], _ = c.uploadToAll(clustertest.MakeContent(100))
	}
	backupPath, authorization := c.takeBackup(), c.restoreShardCount("3")
	for _, file := range files {
		c.waitForFinalStatus(http.MethodPut, "/v1/files", file.Content, authorization)
		c.waitForFinalStatus(http.MethodDelete, getFilePath(file), nil, authorization)
		if status := c.waitForFinalStatus(http.MethodPut, "/v1/files", file.Content, authorization); status != http.StatusCreated && status != http.StatusOK {
			t.Fatalf("the last upload has status %d", status)
		}
	}
	c.wipeCoordinators()
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", backupPath)
	c.waitForRecovery()
	for _, file := range files {
		if status := c.waitForFinalStatus(http.MethodGet, getFilePath(file), nil, "Bearer "+c.Manifest().Token); status != http.StatusOK {
			t.Errorf("the file %s has status %d; expected 200", file.Hash, status)
		}
	}
}
