//go:build unix

package recovery

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	raftrecovery "github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// waitForLaterLossBallot waits until a restore that finds no server gets a higher ballot than the current history's. That ballot
// is from the clock's seconds.
func (c testCluster) waitForLaterLossBallot() {
	c.T.Helper()
	term := c.waitForRootTerm(c.getAddresses(c.coordinators...)[0])
	c.WaitUntil(func() error {
		if ballot := raftrecovery.MakeLossBallot(uint64(time.Now().Unix()), 0); ballot <= term {
			return fmt.Errorf("the clock's ballot is %d; expected more than the term %d", ballot, term)
		}
		return nil
	})
}

// abandonDelete returns a file and a backup that has its removal pending. The cluster has restored an earlier backup, and
// has acknowledged the file again while its first offlineCount peers were offline.
func (c testCluster) abandonDelete(offlineCount int) (file clustertest.File, abandonedPath string) {
	c.T.Helper()
	file, _ = c.uploadNewFile()
	earlierPath := c.TakeBackup()
	c.ApplyToNodes(c.KillNode, c.peers...)
	c.deleteByHash(file)
	abandonedPath = c.TakeBackup()
	c.loseServers(earlierPath, c.peers[offlineCount:]...)
	c.runPut("photo", file.Content)
	for _, peer := range c.peers[offlineCount:] {
		c.waitForPeerPosition(peer, 0)
	}
	c.waitForLaterLossBallot()
	return file, abandonedPath
}

// The second restore meets only positions of the first one's history, which has reopened the generation.
func TestAbandonedBackupKeepsLaterUpload(t *testing.T) {
	c := startCluster(t, nil)
	file, abandonedPath := c.abandonDelete(0)
	for range 2 {
		c.loseServers(abandonedPath)
		c.requireRecovery(1, "--finish")
		c.requireFiles(file)
		c.requireDiskCopies(file, c.peers...)
		c.waitForPosition(0)
		c.waitForLaterLossBallot()
	}
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, 0)
}

func TestLatePositionReopensDeletesOfAbandonedBackup(t *testing.T) {
	c := startCluster(t, nil)
	file, abandonedPath := c.abandonDelete(0)
	c.killHolders(c.peers...)
	c.loseServers(abandonedPath)
	c.WaitForAnswer(0, http.MethodGet, "/v1/buckets", nil)
	pendingPath := c.TakeBackup()
	c.startPeers(c.peers...)
	c.waitForPosition(0)
	c.requireRecovery(1, "--finish")
	c.requireFiles(file)

	c.waitForLaterLossBallot()
	c.loseServers(pendingPath)
	c.requireRecovery(1, "--finish")
	c.requireFiles(file)
	c.requireDiskCopies(file, c.peers...)
}

func TestRepeatedRestoreOfOneBackupKeepsItsDeletes(t *testing.T) {
	c := startCluster(t, nil)
	file, _ := c.uploadNewFile()
	c.ApplyToNodes(c.KillNode, c.peers[1])
	c.deleteByHash(file)
	backupPath := c.TakeBackup()
	c.loseServers(backupPath)
	c.waitForPosition(0)
	c.waitForLaterLossBallot()
	c.killHolders()
	c.loseServers(backupPath, c.peers[1])
	c.requireRecovery(0, "--finish")
	c.WaitForDiskCopies(file, 0)
}

// Every history here descends from the first backup.
func TestRestoreAfterTwoDescendantsKeepsItsDeletes(t *testing.T) {
	c := startCluster(t, nil)
	file, _ := c.uploadNewFile()
	c.ApplyToNodes(c.KillNode, c.peers[1])
	c.deleteByHash(file)
	firstPath := c.TakeBackup()
	restoreBackup := func(path string) {
		c.loseServers(path)
		c.waitForPosition(0)
		c.waitForLaterLossBallot()
	}
	restoreBackup(firstPath)
	restoreBackup(c.TakeBackup())
	restoreBackup(firstPath)
	c.startPeers(c.peers[1])
	// Every peer is online, so the removal does not need the end of the recovery.
	c.WaitUntil(func() error {
		c.RunCommand("recover", "--cluster-file", c.Manifest().ClusterFile)
		if response, err := c.SendRequest(0, http.MethodHead, getFilePath(file), nil); err == nil && response.StatusCode == http.StatusOK {
			t.Fatal("the deleted file has status 200")
		}
		if len(c.ListDiskCopies(file)) > 0 {
			return errors.New("a copy of the deleted file remains")
		}
		return nil
	})
	c.requireRecovery(0, "--finish")
	c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(file), nil)
}

// requireRemovalOfLaterDelete uploads and deletes a file. Its removal shows that the leader has checked the online peers' positions,
// and sends them removals.
func (c testCluster) requireRemovalOfLaterDelete() {
	c.T.Helper()
	file := c.Upload(clustertest.MakeContent(1000))
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, 0)
}

// The online peers were offline throughout the history that acknowledged the file again.
func TestAbandonedBackupKeepsCopyWithoutLaterPosition(t *testing.T) {
	c := startCluster(t, nil)
	file, abandonedPath := c.abandonDelete(3)
	c.killHolders(c.peers[3:]...)
	c.loseServers(abandonedPath, c.peers[:3]...)
	c.requireRemovalOfLaterDelete()
	c.requireRecovery(0)
	c.requireRemovalOfLaterDelete()
	c.requireDiskCopies(file, c.peers...)
	c.requireUnavailable(getFilePath(file))

	c.startPeers(c.peers[3:]...)
	c.WaitUntil(func() error {
		c.RunCommand("recover", "--cluster-file", c.Manifest().ClusterFile)
		response, err := c.SendRequest(0, http.MethodHead, getFilePath(file), nil)
		if err == nil && response.StatusCode != http.StatusOK {
			return fmt.Errorf("the file has status %d; expected 200", response.StatusCode)
		}
		return err
	})
	c.requireFiles(file)
	c.requireDiskCopies(file, c.peers...)
}

// One peer never returns, so only a request about the content or the end of the recovery permits a removal.
func TestPostponedRemovalsEndWithRequestOrRecovery(t *testing.T) {
	c := startCluster(t, nil)
	var files [3]clustertest.File
	for index := range files {
		files[index], _ = c.uploadNewFile()
	}
	c.ApplyToNodes(c.KillNode, c.peers...)
	for _, file := range files {
		c.deleteByHash(file)
	}
	c.loseServers(c.TakeBackup(), c.peers[1:]...)
	uploaded, blocked, remaining := files[0], files[1], files[2]
	c.Upload(uploaded.Content)
	c.RequireCommand(cliutil.ExitSuccess, "takedown", blocked.Hash, "--reason=test")
	c.WaitForDiskCopies(blocked, 1)
	c.requireDiskCopies(remaining, c.peers...)
	c.requireRecovery(0, "--finish")
	c.WaitForDiskCopies(remaining, 1)
	c.requireFiles(uploaded)
}

func TestFinishedRecoveryKeepsCopyWithoutLaterPosition(t *testing.T) {
	c := startCluster(t, nil)
	file, abandonedPath := c.abandonDelete(3)
	c.killHolders(c.peers[3:]...)
	c.loseServers(abandonedPath, c.peers[:3]...)
	c.requireRecovery(0, "--finish")
	c.WaitUntil(func() error {
		if slices.Contains(c.ListDiskCopies(file), c.peers[0]) {
			return errors.New("the copy remains; if the known issue is fixed, make this an ordinary test")
		}
		return nil
	})
	testutil.ExpectFailure(t, "an abandoned backup removes copies if its recovery ends before a later position is online", errors.New("the online peer has removed its copy"))
}
