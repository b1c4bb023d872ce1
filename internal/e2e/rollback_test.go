//go:build unix

package e2e

import (
	"bytes"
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
)

const (
	archivePath = "/v1/buckets/archive"
	photoPath   = archivePath + "/objects/photo"
)

var absentHashPath = "/v1/files/" + strings.Repeat("0", 64)

func (c *testCluster) checkStatusCode(expected int, method, path string, body []byte) error {
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.Manifest().Gateways[0]+path, bytes.NewReader(body))
	c.require(err)
	request.Header.Set("Authorization", "Bearer "+c.Manifest().Token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	c.require(response.Body.Close())
	if response.StatusCode != expected {
		return fmt.Errorf("%s %s has status %d, expected %d", method, path, response.StatusCode, expected)
	}
	return nil
}

func (c *testCluster) requireStatusCode(expected int, method, path string, body []byte) {
	c.t.Helper()
	c.require(c.checkStatusCode(expected, method, path, body))
}

func (c *testCluster) waitForStatusCode(expected int, path string) {
	c.t.Helper()
	c.waitUntil(func() error { return c.checkStatusCode(expected, http.MethodGet, path, nil) })
}

// takeBackup returns a function that replaces the coordinators' state with the backup, while offlinePeers are killed.
func (c *testCluster) takeBackup() (restore func(offlinePeers ...string)) {
	path := filepath.Join(c.t.TempDir(), "catalog.backup")
	c.runOperatorCommand(cliutil.ExitSuccess, nil, "backup", path)
	return func(offlinePeers ...string) {
		c.forNodes(c.KillNode, slices.Concat(c.listNodes(localcluster.RoleCoordinator), offlinePeers)...)
		c.destroyCoordinators()
		c.runOperatorCommand(cliutil.ExitSuccess, nil, "restore", path)
		c.waitForPeersOnline(int64(len(c.options.Peers) - len(offlinePeers)))
	}
}

// copyCoordinatorDisks returns a function that restarts the coordinators from the copies, together with otherNodes.
func (c *testCluster) copyCoordinatorDisks() (rollBack func(otherNodes ...string)) {
	coordinators, directory := c.listNodes(localcluster.RoleCoordinator), c.t.TempDir()
	c.forNodes(c.KillNode, coordinators...)
	for _, name := range coordinators {
		c.require(os.CopyFS(filepath.Join(directory, name), os.DirFS(c.getDataDirectory(name))))
	}
	c.forNodes(c.StartNode, coordinators...)
	c.waitForPeersOnline(int64(len(c.options.Peers)))
	return func(otherNodes ...string) {
		c.forNodes(c.KillNode, slices.Concat(coordinators, otherNodes)...)
		for _, name := range coordinators {
			c.require(os.RemoveAll(c.getDataDirectory(name)))
			c.require(os.CopyFS(c.getDataDirectory(name), os.DirFS(filepath.Join(directory, name))))
		}
		c.forNodes(c.StartNode, slices.Concat(coordinators, otherNodes)...)
		c.waitForPeersOnline(int64(len(c.options.Peers)))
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
	cluster.requireStatusCode(http.StatusOK, http.MethodPut, photoPath, makeContent(100))
	restore := cluster.takeBackup()
	file := cluster.uploadToAll(makeContent(3 << 19))
	holders := cluster.listDiskCopies(file)
	restore(holders...)
	cluster.requireRecovery(cliutil.ExitSuccess, 0, 0)
	// The put is refused, and the other name is deleted. Neither is a request to delete the upload by hash.
	cluster.requireStatusCode(http.StatusConflict, http.MethodPut, photoPath+"?overwrite=false", file.content)
	cluster.requireStatusCode(http.StatusOK, http.MethodPut, photoPath+"2", file.content)
	cluster.requireStatusCode(http.StatusNoContent, http.MethodDelete, photoPath+"2", nil)
	cluster.waitForDiskCopies(file, len(holders))
	cluster.forNodes(cluster.StartNode, holders...)
	cluster.waitForPeersOnline(12)
	cluster.requireRecovery(cliutil.ExitSuccess, 1, 0)
	cluster.waitUntilReadable(file)
}

func TestRestoreKeepsFileWhoseHashReferenceIsLost(t *testing.T) {
	cluster, content := startRollbackCluster(t), makeContent(1000)
	cluster.requireStatusCode(http.StatusOK, http.MethodPut, photoPath, content)
	restore := cluster.takeBackup()
	file := cluster.uploadToAll(content)
	restore()
	cluster.requireRecovery(cliutil.ExitSuccess, 0, 0)
	cluster.requireStatusCode(http.StatusNoContent, http.MethodDelete, photoPath, nil)
	cluster.require(cluster.checkRead(file))
	cluster.deleteFromDisks(file, 0)
}

func TestRecoverMergesDuplicates(t *testing.T) {
	for _, areRecordedHoldersOnline := range []bool{true, false} {
		t.Run(fmt.Sprint("recorded holders online: ", areRecordedHoldersOnline), func(t *testing.T) {
			cluster := startRollbackCluster(t)
			restore := cluster.takeBackup()
			file := cluster.uploadToAll(makeContent(1000))
			firstHolders := cluster.listDiskCopies(file)
			restore(firstHolders...)
			cluster.requireStatusCode(http.StatusOK, http.MethodPut, photoPath, file.content)
			offlinePeers := cluster.waitForHolders(file, "online", 4)
			if areRecordedHoldersOnline {
				offlinePeers = nil
			}
			cluster.forNodes(cluster.KillNode, offlinePeers...)
			cluster.waitForPeersOnline(int64(8 - len(offlinePeers)))
			cluster.forNodes(cluster.StartNode, firstHolders...)
			cluster.waitForPeersOnline(int64(12 - len(offlinePeers)))
			cluster.requireRecovery(cliutil.ExitSuccess, 0, 0)
			cluster.waitForStatusCode(http.StatusOK, photoPath)
			cluster.forNodes(cluster.StartNode, offlinePeers...)
			cluster.waitForDiskCopies(file, 4)
			// The name survives the merge, and so does the lost upload's hash reference.
			cluster.requireStatusCode(http.StatusConflict, http.MethodDelete, "/v1/files/"+file.hash, nil)
			cluster.requireStatusCode(http.StatusNoContent, http.MethodDelete, photoPath, nil)
			cluster.require(cluster.checkRead(file))
		})
	}
}

func TestRecoverMergesGenerationsOfOneVolume(t *testing.T) {
	cluster := startRollbackCluster(t)
	cluster.uploadToAll(makeContent(1000))
	file := cluster.uploadToAll(makeContent(1000))
	restore := cluster.takeBackup()
	cluster.deleteFromDisks(file, 0)
	cluster.uploadToAll(file.content)
	laterHolders := cluster.listDiskCopies(file)
	restore()
	// The holders of the later generation refuse the restored one, so this upload writes it to other peers.
	cluster.waitForHolders(file, "online", 0)
	cluster.upload(file.content)
	if report := cluster.requireRecovery(cliutil.ExitSuccess, 0, 0); report.MergedFiles != 1 {
		t.Errorf("recover reported %+v; expected 1 merged file", report)
	}
	cluster.waitForDiskCopies(file, len(laterHolders))
	cluster.require(cluster.checkRead(file))
	cluster.deleteFromDisks(file, 0)
	cluster.requireAbsent(file)
}

func TestUploadReplacesHoldersWithForgottenTombstones(t *testing.T) {
	for _, spare := range []uint32{0, 4} {
		t.Run(fmt.Sprint("spare ", spare), func(t *testing.T) {
			cluster := startCluster(t, func(options *localcluster.Options) {
				options.Peers, options.Settings.Target, options.Settings.Spare = localcluster.GeneratePeers(18), 12, spare
			})
			file := cluster.uploadToAll(makeContent(1000))
			restore := cluster.takeBackup()
			cluster.deleteFromDisks(file, 0)
			restore()
			cluster.upload(file.content)
			cluster.requireRecovery(cliutil.ExitSuccess, 0, 0)
			cluster.require(cluster.checkRead(file))
		})
	}
}

func TestForgottenFileIsReadableFromItsOnlyUnexpiredHolder(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) {
		options.Settings.ShardCount, options.Settings.Target, options.Settings.DepartureTimeoutMs = 1, 4, 2000
	})
	restore := cluster.takeBackup()
	file := cluster.uploadToAll(makeContent(1000))
	restore(cluster.listDiskCopies(file)[1:]...)
	cluster.waitUntil(func() error {
		cluster.requireRecovery(cliutil.ExitDegraded, 0, 0, "--ignore-expired-peers")
		return cluster.checkStatusCode(http.StatusNotFound, http.MethodGet, absentHashPath, nil)
	})
	cluster.require(cluster.checkRead(file))
	cluster.upload(file.content)
	cluster.require(cluster.client.Delete(t.Context(), file.hash))
	cluster.requireAbsent(file)
}

func TestAbsenceIsUnconfirmedUntilRecovery(t *testing.T) {
	cluster := startRollbackCluster(t)
	restore := cluster.takeBackup()
	file, deleted := cluster.uploadToAll(makeContent(3<<19)), cluster.uploadToAll(makeContent(1000))
	cluster.requireStatusCode(http.StatusOK, http.MethodPut, photoPath, file.content)
	cluster.requireStatusCode(http.StatusCreated, http.MethodPut, archivePath+"2", nil)
	holders := slices.Compact(slices.Sorted(slices.Values(slices.Concat(cluster.listDiskCopies(file), cluster.listDiskCopies(deleted)))))
	restore()
	for _, path := range []string{"/v1/files/" + file.hash + "/copies", absentHashPath, photoPath, archivePath + "2/objects/photo"} {
		cluster.requireStatusCode(http.StatusServiceUnavailable, http.MethodGet, path, nil)
	}
	cluster.requireStatusCode(http.StatusCreated, http.MethodPut, archivePath+"2", nil)
	cluster.require(cluster.client.Delete(t.Context(), cluster.uploadToAll(deleted.content).hash))
	cluster.requireAbsent(deleted)

	cluster.forNodes(cluster.KillNode, holders...)
	cluster.waitForPeersOnline(int64(12 - len(holders)))
	cluster.requireRecovery(cliutil.ExitSuccess, 0, 0)
	cluster.requireStatusCode(http.StatusNotFound, http.MethodGet, photoPath, nil)
	cluster.requireStatusCode(http.StatusServiceUnavailable, http.MethodGet, "/v1/files/"+file.hash, nil)
	cluster.runOperatorCommand(cliutil.ExitDegraded, nil, "fsck")

	cluster.forNodes(cluster.StartNode, holders...)
	cluster.waitForPeersOnline(12)
	listPath := filepath.Join(t.TempDir(), "recovered.txt")
	cluster.requireRecovery(cliutil.ExitSuccess, 1, 0, "--file-list", listPath)
	if list, err := os.ReadFile(listPath); err != nil || string(list) != fmt.Sprintln(file.hash, len(file.content), file.fileID) {
		t.Fatalf("the file list is %q, with error %v; expected only %s", list, err, file.hash)
	}
	cluster.require(cluster.checkRead(file))
	cluster.requireStatusCode(http.StatusNotFound, http.MethodGet, absentHashPath, nil)
	cluster.requireAbsent(deleted)
	cluster.waitForDiskCopies(deleted, 0)
}

func TestOldCoordinatorDisksLoseNoFile(t *testing.T) {
	for _, witness := range []string{localcluster.RoleGateway, localcluster.RolePeer} {
		t.Run("shown by a "+witness, func(t *testing.T) {
			cluster := startRollbackCluster(t)
			cluster.uploadToAll(makeContent(1000))
			rollBack := cluster.copyCoordinatorDisks()
			lost := []testFile{cluster.uploadToAll(makeContent(1000)), cluster.uploadToAll(makeContent(1000))}
			cluster.requireStatusCode(http.StatusOK, http.MethodPut, photoPath, lost[0].content)
			// A delete returns once the gateway has renewed its lease, and so has the shard's position.
			cluster.deleteFromDisks(cluster.uploadToAll(makeContent(1000)), 0)
			if witness == localcluster.RoleGateway {
				rollBack()
			} else {
				rollBack(cluster.listNodes(localcluster.RoleGateway)...)
				cluster.waitForStatusCode(http.StatusServiceUnavailable, photoPath)
			}
			cluster.requireStatusCode(http.StatusServiceUnavailable, http.MethodGet, photoPath, nil)
			cluster.require(cluster.checkRead(lost[0]))

			for range len(lost) {
				cluster.deleteFromDisks(cluster.uploadToAll(makeContent(1000)), 0)
			}
			cluster.forNodes(cluster.KillNode, cluster.listNodes(localcluster.RolePeer)...)
			cluster.forNodes(cluster.StartNode, cluster.listNodes(localcluster.RolePeer)...)
			time.Sleep(observationTime)
			cluster.waitForPeersOnline(12)
			var report struct {
				UnrecordedCopies int `json:"unrecorded_copies"`
			}
			if cluster.runOperatorCommand(cliutil.ExitDegraded, &report, "fsck"); report.UnrecordedCopies != 8 {
				t.Fatalf("fsck reported %d unrecorded copies, expected 8", report.UnrecordedCopies)
			}
			cluster.requireRecovery(cliutil.ExitSuccess, 2, 0)
			for _, file := range lost {
				cluster.waitForHolders(file, "online", 4)
			}
			cluster.requireStatusCode(http.StatusNotFound, http.MethodGet, absentHashPath, nil)
			cluster.runOperatorCommand(cliutil.ExitSuccess, nil, "fsck", "--verify")
		})
	}
}

func TestSoleForgottenCopyCountsAfterUpload(t *testing.T) {
	for _, isUploadFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("isUploadFirst=", isUploadFirst), func(t *testing.T) {
			cluster := startCluster(t, func(options *localcluster.Options) { options.Settings.Target, options.Settings.Spare = 3, 0 })
			restore := cluster.takeBackup()
			file := cluster.uploadToAll(makeContent(100_000))
			lostHolders := cluster.listDiskCopies(file)[1:]
			for _, change := range []func(string) error{cluster.KillNode, cluster.WipeNode, cluster.StartNode} {
				cluster.forNodes(change, lostHolders...)
			}
			restore()
			if isUploadFirst {
				cluster.upload(file.content)
				cluster.requireRecovery(cliutil.ExitSuccess, 0, 0)
			} else {
				cluster.requireRecovery(cliutil.ExitDegraded, 0, 0)
				cluster.upload(file.content)
			}
			cluster.waitForDiskCopies(file, 3)
			cluster.require(cluster.checkRead(file))
		})
	}
}
