//go:build unix

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

const (
	archivePath = "/v1/buckets/archive"
	photoPath   = archivePath + "/objects/photo"
)

var absentHashPath = "/v1/files/" + strings.Repeat("0", 64)

func (c *testCluster) checkStatusCode(expected int, method, path string, body []byte) error {
	response, err := c.SendRequest(0, method, path, body)
	if err == nil && response.StatusCode != expected {
		return fmt.Errorf("%s %s has status %d, expected %d", method, path, response.StatusCode, expected)
	}
	return err
}

func (c *testCluster) requireStatusCode(expected int, method, path string, body []byte) {
	c.T.Helper()
	c.Require(c.checkStatusCode(expected, method, path, body))
}

func (c *testCluster) waitForStatusCode(expected int, path string) {
	c.T.Helper()
	c.WaitUntil(func() error { return c.checkStatusCode(expected, http.MethodGet, path, nil) })
}

// takeBackup returns a function that replaces the coordinators' state with the backup, while offlinePeers are killed.
func (c *testCluster) takeBackup() (restore func(offlinePeers ...string)) {
	path := filepath.Join(c.T.TempDir(), "catalog.backup")
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "backup", path)
	return func(offlinePeers ...string) {
		c.ApplyToNodes(c.KillNode, slices.Concat(c.ListNodes(localcluster.RoleCoordinator), offlinePeers)...)
		c.destroyCoordinators()
		c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", path)
		c.WaitForPeersOnline(len(c.Options.Peers) - len(offlinePeers))
	}
}

// copyCoordinatorDisks returns a function that restarts the coordinators from the copies, together with otherNodes.
func (c *testCluster) copyCoordinatorDisks() (rollBack func(otherNodes ...string)) {
	coordinators := c.ListNodes(localcluster.RoleCoordinator)
	c.ApplyToNodes(c.KillNode, coordinators...)
	restoreDisks := c.CopyDisks(coordinators...)
	c.ApplyToNodes(c.StartNode, coordinators...)
	c.WaitForPeersOnline(len(c.Options.Peers))
	return func(otherNodes ...string) {
		c.ApplyToNodes(c.KillNode, slices.Concat(coordinators, otherNodes)...)
		restoreDisks()
		c.ApplyToNodes(c.StartNode, slices.Concat(coordinators, otherNodes)...)
		c.WaitForPeersOnline(len(c.Options.Peers))
	}
}

// startRollbackCluster starts a cluster with a bucket, in which two disjoint sets of holders exceed the copy limit.
func startRollbackCluster(t *testing.T) *testCluster {
	cluster := startCluster(t, func(options *localcluster.Options) {
		options.Settings.ShardCount, options.Settings.Target, options.Settings.Spare = 1, 4, 1
	})
	cluster.requireStatusCode(http.StatusCreated, http.MethodPut, archivePath, nil)
	return cluster
}

func TestRefusedPutAfterRestoreDeletesNoLostFile(t *testing.T) {
	cluster := startRollbackCluster(t)
	cluster.requireStatusCode(http.StatusOK, http.MethodPut, photoPath, clustertest.MakeContent(100))
	restore := cluster.takeBackup()
	file := cluster.uploadToAll(clustertest.MakeContent(3 << 19))
	holders := cluster.ListDiskCopies(file)
	restore(holders...)
	cluster.requireRecovery(cliutil.ExitSuccess, 0, 0)
	// The put is refused, and the other name is deleted. Neither is a request to delete the upload by hash.
	cluster.requireStatusCode(http.StatusConflict, http.MethodPut, photoPath+"?overwrite=false", file.Content)
	cluster.requireStatusCode(http.StatusOK, http.MethodPut, photoPath+"2", file.Content)
	cluster.requireStatusCode(http.StatusNoContent, http.MethodDelete, photoPath+"2", nil)
	cluster.WaitForDiskCopies(file, len(holders))
	cluster.ApplyToNodes(cluster.StartNode, holders...)
	cluster.WaitForPeersOnline(12)
	cluster.requireRecovery(cliutil.ExitSuccess, 1, 0)
	cluster.waitUntilReadable(file)
}

func TestRestoreKeepsFileWhoseHashReferenceIsLost(t *testing.T) {
	cluster, content := startRollbackCluster(t), clustertest.MakeContent(1000)
	cluster.requireStatusCode(http.StatusOK, http.MethodPut, photoPath, content)
	restore := cluster.takeBackup()
	file := cluster.uploadToAll(content)
	restore()
	cluster.requireRecovery(cliutil.ExitSuccess, 0, 0)
	cluster.requireStatusCode(http.StatusNoContent, http.MethodDelete, photoPath, nil)
	cluster.Require(cluster.CheckRead(file))
	cluster.deleteFromDisks(file, 0)
}

func TestRecoverMergesDuplicates(t *testing.T) {
	for _, areRecordedHoldersOnline := range []bool{true, false} {
		t.Run(fmt.Sprint("recorded holders online: ", areRecordedHoldersOnline), func(t *testing.T) {
			cluster := startRollbackCluster(t)
			restore := cluster.takeBackup()
			file := cluster.uploadToAll(clustertest.MakeContent(1000))
			firstHolders := cluster.ListDiskCopies(file)
			restore(firstHolders...)
			cluster.requireStatusCode(http.StatusOK, http.MethodPut, photoPath, file.Content)
			offlinePeers := cluster.WaitForHolders(file, "online", 4)
			if areRecordedHoldersOnline {
				offlinePeers = nil
			}
			cluster.ApplyToNodes(cluster.KillNode, offlinePeers...)
			cluster.WaitForPeersOnline(8 - len(offlinePeers))
			cluster.ApplyToNodes(cluster.StartNode, firstHolders...)
			cluster.WaitForPeersOnline(12 - len(offlinePeers))
			cluster.requireRecovery(cliutil.ExitSuccess, 0, 0)
			cluster.waitForStatusCode(http.StatusOK, photoPath)
			cluster.ApplyToNodes(cluster.StartNode, offlinePeers...)
			cluster.WaitForDiskCopies(file, 4)
			// The name survives the merge, and so does the lost upload's hash reference.
			cluster.requireStatusCode(http.StatusConflict, http.MethodDelete, "/v1/files/"+file.Hash, nil)
			cluster.requireStatusCode(http.StatusNoContent, http.MethodDelete, photoPath, nil)
			cluster.Require(cluster.CheckRead(file))
		})
	}
}

func TestRecoverMergesGenerationsOfOneVolume(t *testing.T) {
	cluster := startRollbackCluster(t)
	cluster.uploadToAll(clustertest.MakeContent(1000))
	file := cluster.uploadToAll(clustertest.MakeContent(1000))
	restore := cluster.takeBackup()
	cluster.deleteFromDisks(file, 0)
	cluster.uploadToAll(file.Content)
	laterHolders := cluster.ListDiskCopies(file)
	restore()
	// The holders of the later generation refuse the restored one, so this upload writes it to other peers.
	cluster.WaitForHolders(file, "online", 0)
	cluster.UploadOnce(file.Content)
	if report := cluster.requireRecovery(cliutil.ExitSuccess, 0, 0); report.MergedFiles != 1 {
		t.Errorf("recover reported %+v; expected 1 merged file", report)
	}
	cluster.WaitForDiskCopies(file, len(laterHolders))
	cluster.Require(cluster.CheckRead(file))
	cluster.deleteFromDisks(file, 0)
	cluster.requireAbsent(file)
}

func TestUploadReplacesHoldersWithForgottenTombstones(t *testing.T) {
	for _, spare := range []uint32{0, 4} {
		t.Run(fmt.Sprint("spare ", spare), func(t *testing.T) {
			cluster := startCluster(t, func(options *localcluster.Options) {
				options.Peers, options.Settings.Target, options.Settings.Spare = localcluster.GeneratePeers(18), 12, spare
			})
			file := cluster.uploadToAll(clustertest.MakeContent(1000))
			restore := cluster.takeBackup()
			cluster.deleteFromDisks(file, 0)
			restore()
			cluster.UploadOnce(file.Content)
			cluster.requireRecovery(cliutil.ExitSuccess, 0, 0)
			cluster.Require(cluster.CheckRead(file))
		})
	}
}

func TestForgottenFileIsReadableFromItsOnlyUnexpiredHolder(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) {
		options.Settings.ShardCount, options.Settings.Target, options.Settings.DepartureTimeoutMs = 1, 4, 2000
	})
	restore := cluster.takeBackup()
	file := cluster.uploadToAll(clustertest.MakeContent(1000))
	restore(cluster.ListDiskCopies(file)[1:]...)
	cluster.WaitUntil(func() error {
		cluster.requireRecovery(cliutil.ExitDegraded, 0, 0, "--ignore-expired-peers")
		return cluster.checkStatusCode(http.StatusNotFound, http.MethodGet, absentHashPath, nil)
	})
	cluster.Require(cluster.CheckRead(file))
	cluster.UploadOnce(file.Content)
	cluster.Require(cluster.API.Delete(t.Context(), file.Hash))
	cluster.requireAbsent(file)
}

func TestAbsenceIsUnconfirmedUntilRecovery(t *testing.T) {
	cluster := startRollbackCluster(t)
	restore := cluster.takeBackup()
	file, deleted := cluster.uploadToAll(clustertest.MakeContent(3<<19)), cluster.uploadToAll(clustertest.MakeContent(1000))
	cluster.requireStatusCode(http.StatusOK, http.MethodPut, photoPath, file.Content)
	cluster.requireStatusCode(http.StatusCreated, http.MethodPut, archivePath+"2", nil)
	holders := slices.Compact(slices.Sorted(slices.Values(slices.Concat(cluster.ListDiskCopies(file), cluster.ListDiskCopies(deleted)))))
	restore()
	for _, path := range []string{"/v1/files/" + file.Hash + "/copies", absentHashPath, photoPath, archivePath + "2/objects/photo"} {
		cluster.requireStatusCode(http.StatusServiceUnavailable, http.MethodGet, path, nil)
	}
	cluster.requireStatusCode(http.StatusCreated, http.MethodPut, archivePath+"2", nil)
	cluster.Require(cluster.API.Delete(t.Context(), cluster.uploadToAll(deleted.Content).Hash))
	cluster.requireAbsent(deleted)

	cluster.ApplyToNodes(cluster.KillNode, holders...)
	cluster.WaitForPeersOnline(12 - len(holders))
	cluster.requireRecovery(cliutil.ExitSuccess, 0, 0)
	cluster.requireStatusCode(http.StatusNotFound, http.MethodGet, photoPath, nil)
	cluster.requireStatusCode(http.StatusServiceUnavailable, http.MethodGet, "/v1/files/"+file.Hash, nil)
	cluster.RequireOperatorCommand(cliutil.ExitDegraded, nil, "fsck")

	cluster.ApplyToNodes(cluster.StartNode, holders...)
	cluster.WaitForPeersOnline(12)
	listPath := filepath.Join(t.TempDir(), "recovered.txt")
	cluster.requireRecovery(cliutil.ExitSuccess, 1, 0, "--file-list", listPath)
	if list, err := os.ReadFile(listPath); err != nil || string(list) != fmt.Sprintln(file.Hash, len(file.Content), file.FileID) {
		t.Fatalf("the file list is %q, with error %v; expected only %s", list, err, file.Hash)
	}
	cluster.Require(cluster.CheckRead(file))
	cluster.requireStatusCode(http.StatusNotFound, http.MethodGet, absentHashPath, nil)
	cluster.requireAbsent(deleted)
	cluster.WaitForDiskCopies(deleted, 0)
}

func TestOldCoordinatorDisksLoseNoFile(t *testing.T) {
	for _, witness := range []string{localcluster.RoleGateway, localcluster.RolePeer} {
		t.Run("shown by a "+witness, func(t *testing.T) {
			cluster := startRollbackCluster(t)
			cluster.uploadToAll(clustertest.MakeContent(1000))
			rollBack := cluster.copyCoordinatorDisks()
			lost := []clustertest.File{cluster.uploadToAll(clustertest.MakeContent(1000)), cluster.uploadToAll(clustertest.MakeContent(1000))}
			cluster.requireStatusCode(http.StatusOK, http.MethodPut, photoPath, lost[0].Content)
			// A delete returns once the gateway has renewed its lease, and so has the shard's position.
			cluster.deleteFromDisks(cluster.uploadToAll(clustertest.MakeContent(1000)), 0)
			if witness == localcluster.RoleGateway {
				rollBack()
			} else {
				rollBack(cluster.ListNodes(localcluster.RoleGateway)...)
				cluster.waitForStatusCode(http.StatusServiceUnavailable, photoPath)
			}
			cluster.requireStatusCode(http.StatusServiceUnavailable, http.MethodGet, photoPath, nil)
			cluster.Require(cluster.CheckRead(lost[0]))

			for range len(lost) {
				cluster.deleteFromDisks(cluster.uploadToAll(clustertest.MakeContent(1000)), 0)
			}
			cluster.ApplyToNodes(cluster.KillNode, cluster.ListNodes(localcluster.RolePeer)...)
			cluster.ApplyToNodes(cluster.StartNode, cluster.ListNodes(localcluster.RolePeer)...)
			time.Sleep(observationTime)
			cluster.WaitForPeersOnline(12)
			var report struct {
				UnrecordedCopies int `json:"unrecorded_copies"`
			}
			if cluster.RequireOperatorCommand(cliutil.ExitDegraded, &report, "fsck"); report.UnrecordedCopies != 8 {
				t.Fatalf("fsck reported %d unrecorded copies, expected 8", report.UnrecordedCopies)
			}
			cluster.requireRecovery(cliutil.ExitSuccess, 2, 0)
			for _, file := range lost {
				cluster.WaitForHolders(file, "online", 4)
			}
			cluster.requireStatusCode(http.StatusNotFound, http.MethodGet, absentHashPath, nil)
			cluster.RequireOperatorCommand(cliutil.ExitSuccess, nil, "fsck", "--verify")
		})
	}
}

func TestSoleForgottenCopyCountsAfterUpload(t *testing.T) {
	for _, isUploadFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("isUploadFirst=", isUploadFirst), func(t *testing.T) {
			cluster := startCluster(t, func(options *localcluster.Options) { options.Settings.Target, options.Settings.Spare = 3, 0 })
			restore := cluster.takeBackup()
			file := cluster.uploadToAll(clustertest.MakeContent(100_000))
			lostHolders := cluster.ListDiskCopies(file)[1:]
			for _, change := range []func(string) error{cluster.KillNode, cluster.WipeNode, cluster.StartNode} {
				cluster.ApplyToNodes(change, lostHolders...)
			}
			restore()
			if isUploadFirst {
				cluster.UploadOnce(file.Content)
				cluster.requireRecovery(cliutil.ExitSuccess, 0, 0)
			} else {
				cluster.requireRecovery(cliutil.ExitDegraded, 0, 0)
				cluster.UploadOnce(file.Content)
			}
			cluster.WaitForDiskCopies(file, 3)
			cluster.Require(cluster.CheckRead(file))
		})
	}
}
