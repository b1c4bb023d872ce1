//go:build unix

package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	bucketPath = "/v1/buckets/archive"
	photoPath  = bucketPath + "/objects/photo"
)

// undoDelete restores a backup of a named file that was deleted since, while three of its holders were offline.
func (c testCluster) undoDelete() (file clustertest.File, backupPath string, withCopies, withTombstones []string) {
	content := clustertest.MakeContent(1000)
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	c.RequireStatus(http.StatusOK, http.MethodPut, photoPath, content)
	file, holders := c.uploadToAll(content)
	backupPath = c.takeBackup()
	list, err := c.API.ListCopies(c.T.Context(), file.Hash)
	c.Require(err)
	var offline []string
	groups := map[string]bool{}
	for _, entry := range list.Copies {
		if !groups[entry.ChurnGroup] && len(offline) < 3 {
			groups[entry.ChurnGroup], offline = true, append(offline, entry.Peer)
		}
	}
	c.ApplyToNodes(c.KillNode, offline...)
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, photoPath, nil)
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, len(offline))
	c.restoreBackup(backupPath, offline...)
	return file, backupPath, offline, slices.DeleteFunc(holders, func(name string) bool { return slices.Contains(offline, name) })
}

func (c testCluster) confirmFile(file clustertest.File) error {
	isConfirmed, err := c.API.Confirm(c.T.Context(), file.Hash)
	if err == nil && !isConfirmed {
		err = errors.New("the file is not confirmed")
	}
	return err
}

func TestRecoverKeepsFileAcknowledgedAfterRestore(t *testing.T) {
	for name, acknowledge := range map[string]func(c testCluster, file clustertest.File) error{
		"upload": func(c testCluster, file clustertest.File) error {
			_, err := c.API.PutBytes(c.T.Context(), file.Content)
			return err
		},
		"confirmation": testCluster.confirmFile,
		"copy": func(c testCluster, _ clustertest.File) error {
			source, err := c.API.StatObject(c.T.Context(), client.Name{Bucket: "archive", Key: "photo"})
			if err == nil {
				_, err = c.API.CopyObject(c.T.Context(), source, client.Name{Bucket: "archive", Key: "copy"}, client.CopyOptions{})
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, nil)
			file, backupPath, _, _ := c.undoDelete()
			c.WaitUntil(func() error { return acknowledge(c, file) })
			// The second restore loses the catalog's record of the acknowledgement.
			c.restoreBackup(backupPath)
			if report := c.runRecover(cliutil.ExitSuccess); report.DeletedFiles != 0 || report.KeptFiles != 1 || report.FirstKeptFiles[0].SHA256 != file.Hash {
				t.Fatalf("recover reported %+v; expected it to keep %s", report, file.Hash)
			}
			if response := c.RequireStatus(http.StatusOK, http.MethodGet, photoPath, nil); !bytes.Equal(response.Body, file.Content) {
				t.Fatal("the name has other content")
			}
		})
	}
}

func TestRecoverWithoutBackupKeepsFileAcknowledgedAfterRestore(t *testing.T) {
	c := startCluster(t, nil)
	file, _, _, _ := c.undoDelete()
	c.WaitUntil(func() error { return c.confirmFile(file) })
	c.wipeCoordinators()
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", "--no-backup", "--shards", "1")
	c.WaitUntil(func() error {
		if report := c.runRecoverWithAnyExitCode(); len(report.FirstRecoveredFiles) != 1 || report.FirstRecoveredFiles[0].SHA256 != file.Hash {
			return fmt.Errorf("recover reported %+v; expected %s", report, file.Hash)
		}
		return nil
	})
}

func TestRecoverReportsForgottenFileAcknowledgedAfterDeleteAsKept(t *testing.T) {
	c := startCluster(t, nil)
	emptyBackupPath := c.takeBackup()
	file, _, _, _ := c.undoDelete()
	c.WaitUntil(func() error { return c.confirmFile(file) })
	c.restoreBackup(emptyBackupPath)
	if report := c.runRecover(cliutil.ExitSuccess); report.RecoveredFiles != 1 || report.KeptFiles != 1 || report.FirstKeptFiles[0].SHA256 != file.Hash {
		t.Fatalf("recover reported %+v; expected it to recover and keep %s", report, file.Hash)
	}
}

func TestRecoverDeletesFileWhoseDeleteFollowedItsAcknowledgement(t *testing.T) {
	c := startCluster(t, nil)
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	c.restoreBackup(c.takeBackup())
	c.runRecover(cliutil.ExitSuccess)
	c.WaitUntil(func() error { return c.confirmFile(file) })
	backupPath := c.takeBackup()
	c.ApplyToNodes(c.KillNode, holders[0])
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, 1)
	c.restoreBackup(backupPath, holders[0])
	if report := c.runRecover(cliutil.ExitSuccess); report.DeletedFiles != 1 || report.KeptFiles != 0 {
		t.Fatalf("recover reported %+v; expected one deleted file", report)
	}
	c.WaitForDiskCopies(file, 0)
}

// recoverWithoutAcknowledgingHolders confirms a file while its tombstones' holders are offline. It then restores the
// backup again, and recovers while only they, of all holders, are online.
func (c testCluster) recoverWithoutAcknowledgingHolders() (report operator.RecoveryReport, file clustertest.File, offline []string) {
	file, backupPath, withCopies, withTombstones := c.undoDelete()
	c.ApplyToNodes(c.KillNode, withTombstones...)
	c.waitForRunningPeers()
	c.WaitUntil(func() error { return c.confirmFile(file) })
	c.ApplyToNodes(c.KillNode, withCopies...)
	c.restoreBackup(backupPath, withTombstones...)
	return c.runRecoverWithAnyExitCode(), file, withCopies
}

func TestRecoverKeepsAcknowledgedFileWhileItsHoldersAreOffline(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(8) })
	if report, _, _ := c.recoverWithoutAcknowledgingHolders(); report.DeletedFiles != 0 || report.KeptFiles != 1 {
		t.Fatalf("recover reported %+v; expected one kept file", report)
	}
}

// recoverAfterReopening waits until the leader has found the copies that a lost history acknowledged, and recovers them.
func (c testCluster) recoverAfterReopening(file clustertest.File) {
	c.WaitUntil(func() error {
		if c.runRecoverWithAnyExitCode(); len(c.ListDiskCopies(file)) == 0 {
			c.T.Fatal("every copy was removed")
		}
		_, err := c.API.ListCopies(c.T.Context(), file.Hash)
		return err
	})
	c.waitUntilReadable(file)
}

func TestMarkedPeersThatReturnUndoDeleteOfRecover(t *testing.T) {
	c := startCluster(t, nil)
	report, file, offline := c.recoverWithoutAcknowledgingHolders()
	if report.DeletedFiles != 1 {
		t.Fatalf("recover reported %+v; expected a delete, since no marked peer is online", report)
	}
	c.ApplyToNodes(c.StartNode, offline...)
	c.recoverAfterReopening(file)
	c.runRecover(cliutil.ExitSuccess)
	c.RequireStatus(http.StatusOK, http.MethodGet, photoPath, nil)
}

// The second backup is the newer one, and has the orders to remove the copies that were acknowledged after the first restore.
func TestRestoreOfDeleteKeepsLaterAcknowledgement(t *testing.T) {
	for name, test := range map[string]struct {
		missedCount int
		isReplaced  bool
	}{"holders on record": {3, false}, "other holders": {0, false}, "replaced generation": {0, true}} {
		t.Run(name, func(t *testing.T) {
			missedCount := test.missedCount
			c := startCluster(t, func(options *localcluster.Options) {
				options.Peers, options.Settings.Target = localcluster.GeneratePeers(12), 3
			})
			file, holders := c.uploadToAll(clustertest.MakeContent(1000))
			olderPath := c.takeBackup()
			c.ApplyToNodes(c.KillNode, holders[:missedCount]...)
			c.deleteByHash(file)
			c.WaitForDiskCopies(file, missedCount)
			newerPath := c.takeBackup()
			// A running holder with a tombstone makes the upload replace the generation.
			var stopped []string
			if !test.isReplaced {
				stopped = holders[missedCount:]
			}
			c.ApplyToNodes(c.KillNode, stopped...)
			c.restoreBackup(olderPath, holders[:missedCount]...)
			c.Upload(file.Content)
			c.restoreBackup(newerPath, stopped...)
			c.recoverAfterReopening(file)
		})
	}
}

// All servers start from old disks, and the peers of the lost history are offline, so nothing shows the first rollback.
func TestUndetectedAcknowledgementOutlastsSecondRollback(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(12), 3
	})
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	backupPath, servers := c.takeBackup(), append(c.ListNodes(localcluster.RoleGateway), c.coordinators...)
	c.ApplyToNodes(c.KillNode, servers...)
	c.ApplyToNodes(c.KillNode, c.listOtherPeers(holders)...)
	restoreDisks := c.CopyDisks(servers...)
	c.ApplyToNodes(c.StartNode, servers...)
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, 0)
	restoreDisks()
	c.ApplyToNodes(c.KillNode, holders...)
	c.ApplyToNodes(c.StartNode, c.listOtherPeers(holders)...)
	c.ApplyToNodes(c.StartNode, servers...)
	c.waitForRunningPeers()
	c.Upload(file.Content)
	c.WaitUntil(func() error { return c.checkMarks(c.ListDiskCopies(file)[0]) })
	c.restoreBackup(backupPath, holders...)
	if report := c.runRecoverWithAnyExitCode(); report.DeletedFiles != 0 || report.KeptFiles != 1 {
		t.Fatalf("recover reported %+v; expected one kept file", report)
	}
	c.waitUntilReadable(file)
}

// checkMarks fails unless one of a peer's packs has a mark.
func (c testCluster) checkMarks(peer string) error {
	paths, err := filepath.Glob(filepath.Join(c.GetNode(peer).DataDirectory, "packs", "*.pack"))
	prefix := wire.Mark{}.Encode().FileId[:24]
	for _, path := range paths {
		if pack, err := os.ReadFile(path); err == nil && bytes.Contains(pack, prefix) {
			return nil
		}
	}
	return errors.Join(fmt.Errorf("%s has no mark", peer), err)
}

func TestRecoverRemovesSoleCopyOfSupersededGeneration(t *testing.T) {
	c := startCluster(t, nil)
	backupPath := c.takeBackup()
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	c.ApplyToNodes(c.KillNode, holders[0])
	c.deleteByHash(file)
	c.Upload(file.Content)
	c.WaitForDiskCopies(file, len(holders))
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, 1)
	c.restoreBackup(backupPath, holders[0])
	c.runRecover(cliutil.ExitSuccess)
	c.WaitForDiskCopies(file, 0)
	c.WaitUntil(func() error {
		if result := c.RunCommand("fsck", "--cluster-file", c.Manifest().ClusterFile); result.ExitCode != cliutil.ExitSuccess {
			return fmt.Errorf("fsck has exit code %d: %s", result.ExitCode, result.Output)
		}
		return nil
	})
}

func TestUploadAfterUndoneDeleteReachesTarget(t *testing.T) {
	for _, peerCount := range []int{6, 12} {
		t.Run(fmt.Sprint(peerCount, " peers"), func(t *testing.T) {
			c := startCluster(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(peerCount) })
			content := clustertest.MakeContent(1000)
			c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
			c.RequireStatus(http.StatusOK, http.MethodPut, photoPath, content)
			file, holders := c.uploadToAll(content)
			backupPath := c.takeBackup()
			c.RequireStatus(http.StatusNoContent, http.MethodDelete, photoPath, nil)
			c.deleteByHash(file)
			c.WaitForDiskCopies(file, 0)
			c.restoreBackup(backupPath)
			c.Upload(file.Content)
			c.runRecover(cliutil.ExitSuccess)
			c.WaitForDiskCopies(file, len(holders))
			c.RequireStatus(http.StatusOK, http.MethodGet, photoPath, nil)
			// This recovery deletes the old generation, and finds the new one.
			c.restoreBackup(backupPath)
			c.runRecover(cliutil.ExitSuccess)
			c.RequireStatus(http.StatusOK, http.MethodGet, photoPath, nil)
		})
	}
}
