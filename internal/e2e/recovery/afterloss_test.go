//go:build unix

package recovery

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// runPut uses the command, which sends no content that the cluster confirms as stored.
func (c testCluster) runPut(key string, content []byte, flags ...string) {
	c.T.Helper()
	path := filepath.Join(c.T.TempDir(), "source")
	c.Require(os.WriteFile(path, content, 0o600))
	// Another modification time would make the command rewrite the object's metadata.
	c.Require(os.Chtimes(path, time.Time{}, time.Unix(1e9, 0)))
	c.RequireCommand(cliutil.ExitSuccess, append([]string{"put", path, "archive/" + key}, flags...)...)
}

func TestRecoverKeepsPutThatFollowedLostDelete(t *testing.T) {
	c := startCluster(t, nil)
	file, _ := c.uploadNewFile()
	c.runPut("photo", file.Content)
	backupPath, offline := c.TakeBackup(), c.peers[:3]
	c.ApplyToNodes(c.KillNode, offline...)
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, getObjectPath("photo"), nil)
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, len(offline))

	c.loseServers(backupPath, offline...)
	c.runPut("photo", file.Content)
	c.requireRecovery(0, "--forget-lost", "--finish")
	c.requireContent(getObjectPath("photo"), file.Content)
	c.requireDiskCopies(file, offline...)
}

func TestPutToDanglingNameKeepsItsFile(t *testing.T) {
	c := startCluster(t, nil)
	var appendOnly struct{ Token string }
	c.RequireOperatorCommand(cliutil.ExitSuccess, &appendOnly, "credentials", "create", "scanner", "--append-only")
	keys := []string{"append-only", "second-name", "interrupted"}
	for _, key := range keys {
		c.runPut(key, []byte(key))
	}
	backupPath := c.TakeBackup()
	for _, key := range keys {
		file := c.Upload([]byte(key))
		c.RequireStatus(http.StatusNoContent, http.MethodDelete, getObjectPath(key), nil)
		c.deleteByHash(file)
		c.WaitForDiskCopies(file, 0)
	}
	c.loseServers(backupPath)
	c.WaitUntil(func() error {
		var report operator.RecoveryReport
		err := clustertest.RunOperatorCommand(t.Context(), c.Manifest().ClusterFile, cliutil.ExitDegraded, &report, "recover", "--forget-lost")
		if err == nil && len(report.FirstDanglingNames) != len(keys) {
			return fmt.Errorf("the dangling names are %v; expected %v", report.FirstDanglingNames, keys)
		}
		return err
	})

	c.runPut("append-only", []byte("append-only"), "--resend", "--token", appendOnly.Token)
	for _, key := range keys[1:] {
		c.runPut("other-"+key, []byte(key))
	}
	copies, err := c.API.ListCopies(t.Context(), fmt.Sprintf("%x", sha256.Sum256([]byte("interrupted"))))
	c.Require(err)
	c.addReference(clustertest.File{FileID: copies.FileID})
	// Unlike a delete, an overwrite leaves the interrupted write's reference as the file's only one.
	c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath("other-interrupted"), []byte("replacement"))
	for _, key := range keys[1:] {
		c.runPut(key, []byte(key))
	}
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, getObjectPath("other-second-name"), nil)
	c.sweepReferences()
	for _, key := range keys {
		c.requireContent(getObjectPath(key), []byte(key))
	}
	if report := c.requireRecovery(0, "--finish"); report.UnreferencedNames != 0 {
		t.Errorf("recover reported %+v; expected no name without a reference", report)
	}
}

func TestFileWithUnconfirmedCopyIsNotAbsent(t *testing.T) {
	c := startCluster(t, useTwelvePeers)
	backupPath := c.TakeBackup()
	file, holders := c.uploadNewFile()
	c.killHolders(holders...)
	c.loseServers(backupPath)
	c.requireRecovery(0)
	c.requireUnavailable(getFilePath(file))
	c.startPeers(holders[0])
	var report operator.RecoveryReport
	if c.RequireOperatorCommand(cliutil.ExitDegraded, &report, "recover", "--min-copies=2", "--finish"); report.UnconfirmedFiles != 1 {
		t.Errorf("recover reported %+v; expected 1 unconfirmed file", report)
	}
	c.requireFiles(file)
}

// No online peer has a file during the first restore, so nothing confirms or refutes its shard count.
func TestRunningGatewayFollowsShardCountOfSecondRestore(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = 4 })
	backupPath := c.TakeBackup()
	c.DestroyNodes(c.ListServers()...)
	c.RequireOperatorCommand(cliutil.ExitUnavailable, nil, "restore", "--accept-loss", "--shards=2", "--target=6")
	token := c.AcceptLoss("--shards=2", "--target=6", "--unconfirmed-shards").Token
	c.RequireStatus(http.StatusOK, http.MethodGet, "/v1/buckets", nil, "Authorization", "Bearer "+token)
	c.DestroyNodes(c.coordinators...)
	c.AcceptLoss(backupPath, "--only-from=backup")
	c.startPeers()
	var files []clustertest.File
	for range 20 {
		files = append(files, c.Upload(clustertest.MakeContent(100)))
	}
	c.ApplyToNodes(c.KillNode, c.gateways...)
	c.startPeers(c.gateways...)
	c.requireRecovery(0, "--finish")
	c.requireFiles(files...)
}

// The one copy that missed the delete is recovered, and every other peer has a tombstone of its generation.
func TestFileWhoseDeleteWasLostCanBeUploadedToFormerHolders(t *testing.T) {
	c := startCluster(t, nil)
	backupPath := c.TakeBackup()
	file, holders := c.uploadNewFile()
	c.uploadNewFile() // It keeps the volume, and so the tombstones, on the peers.
	c.ApplyToNodes(c.KillNode, holders[0])
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, 1)
	c.loseServers(backupPath, holders[0])
	c.requireRecovery(2, "--finish")

	c.uploadToAll(file.Content)
	c.requireFiles(file)
	c.requireRecovery(0)
	c.waitForExitCode(cliutil.ExitSuccess, "fsck", "--verify")
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, 0)
}

// Every peer but the remaining holders has removed the file in the lost time. The first case's backup has the file.
func TestRecoverRestoresCopiesOnOnlyPeersThatHaveTombstones(t *testing.T) {
	for name, holderCount := range map[string]int{"recorded": 1, "forgotten": 1, "recorded in three groups": 3} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, func(options *localcluster.Options) { options.Settings.Floor = 5 })
			backupPath := c.TakeBackup()
			file, holders := c.uploadNewFile()
			if c.uploadNewFile(); name != "forgotten" {
				backupPath = c.TakeBackup()
			}
			c.ApplyToNodes(c.KillNode, holders[:holderCount]...)
			c.deleteByHash(file)
			c.WaitForDiskCopies(file, holderCount)
			c.loseServers(backupPath, holders[:holderCount]...)

			for _, expectedCount := range []int64{1, 0} {
				var report operator.RecoveryReport
				if c.RequireOperatorCommand(cliutil.ExitSuccess, &report, "recover", "--finish"); report.ReplacedFiles != expectedCount {
					t.Fatalf("recover reported %+v; expected %d replaced files", report, expectedCount)
				}
				c.WaitForHolders(file, "online", len(c.peers))
			}
			c.requireFiles(file)
			c.waitForExitCode(cliutil.ExitSuccess, "fsck", "--verify")
		})
	}
}

// The backup has the file, and every peer a tombstone of its generation.
func TestNamedFileWhoseDeleteWasLostCanBeUploadedBeforeRecover(t *testing.T) {
	c := startCluster(t, nil)
	file, _ := c.uploadNewFile()
	c.uploadNewFile()
	c.runPut("photo", file.Content)
	backupPath := c.TakeBackup()
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, getObjectPath("photo"), nil)
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, 0)
	c.loseServers(backupPath)

	c.uploadToAll(file.Content)
	c.requireContent(getObjectPath("photo"), file.Content)
	c.RequireStatus(http.StatusConflict, http.MethodDelete, getFilePath(file), nil)
	c.requireRecovery(0, "--finish")
	c.waitForExitCode(cliutil.ExitSuccess, "fsck", "--verify", "--names")
}

// invertPackByte changes a byte of the first copy in a peer's only pack. A second call undoes that.
func (c testCluster) invertPackByte(peer string, offset int) {
	c.T.Helper()
	paths, err := filepath.Glob(filepath.Join(c.GetNode(peer).DataDirectory, "packs", "*.pack"))
	if c.Require(err); len(paths) != 1 {
		c.T.Fatalf("%s has the packs %v; expected one", peer, paths)
	}
	pack, err := os.OpenFile(paths[0], os.O_RDWR, 0)
	c.Require(err)
	defer pack.Close()
	value := make([]byte, 1)
	_, err = pack.ReadAt(value, int64(offset))
	c.Require(err)
	_, err = pack.WriteAt([]byte{^value[0]}, int64(offset))
	c.Require(err)
}

// A peer treats a copy with a lasting read error as it does one with a wrong byte.
func TestForgottenFileWhoseOnlyCopyIsDamagedIsNotAbsent(t *testing.T) {
	const size = 200_000
	c := startCluster(t, useTwelvePeers)
	backupPath := c.TakeBackup()
	file, holders := c.uploadToAll(clustertest.MakeContent(size))
	c.killHolders(holders...)
	c.invertPackByte(holders[0], size/2)
	c.loseServers(backupPath, holders[0])
	// The first run's read makes the peer mark the copy.
	for range 3 {
		var report operator.RecoveryReport
		if c.RequireOperatorCommand(cliutil.ExitDegraded, &report, "recover", "--finish"); report.UnverifiedFiles != 1 || report.IsFinished {
			t.Fatalf("recover reported %+v; expected 1 unverified file, and no end", report)
		}
	}
	c.requireUnavailable(getFilePath(file))
	c.invertPackByte(holders[0], size/2)
	c.requireRecovery(1, "--finish")
	c.requireFiles(file)
}
