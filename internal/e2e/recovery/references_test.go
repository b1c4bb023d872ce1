//go:build unix

package recovery

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// makeFile returns new content whose file is in a shard.
func (c testCluster) makeFile(shard uint32) clustertest.File {
	c.T.Helper()
	clusterFile, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
	c.Require(err)
	for {
		content := clustertest.MakeContent(1000)
		hash := sha256.Sum256(content)
		if fileID := clusterFile.Key.ComputeFileID(hash); wire.GetFileShard(fileID, c.Options.Settings.ShardCount) == shard {
			return clustertest.File{Hash: fmt.Sprintf("%x", hash), FileID: fmt.Sprintf("%x", fileID[:]), Content: content}
		}
	}
}

// makeKey returns a key in a shard that begins with prefix.
func (c testCluster) makeKey(prefix string, shard uint32) string {
	for index := 0; ; index++ {
		if key := fmt.Sprint(prefix, index); wire.GetNameShard("archive", key, c.Options.Settings.ShardCount) == shard {
			return key
		}
	}
}

// loseChangesOfShard accepts a loss in which shard 1 is from before makeChanges, and the other groups are current.
func (c testCluster) loseChangesOfShard(makeChanges func()) {
	c.T.Helper()
	groupDirectory := filepath.Join(c.GetNode(c.coordinators[0]).DataDirectory, "groups", fmt.Sprintf("group-%d", wire.GetShardGroup(1)))
	laggingDirectory := filepath.Join(c.T.TempDir(), "group")
	c.ApplyToNodes(c.KillNode, c.coordinators...)
	c.Require(os.CopyFS(laggingDirectory, os.DirFS(groupDirectory)))
	c.startPeers(c.coordinators...)
	makeChanges()
	c.ApplyToNodes(c.KillNode, c.coordinators...)
	c.Require(errors.Join(os.RemoveAll(groupDirectory), os.CopyFS(groupDirectory, os.DirFS(laggingDirectory))))
	c.loseLogStores()
	c.requireSources(c.AcceptLoss(), operator.SourceCoordinator)
	c.startPeers()
}

func TestDeleteByHashFollowsNamesAfterMixedLoss(t *testing.T) {
	c := startClusterWithRetention(t)
	putObject := func(prefix string, shard uint32, file clustertest.File) {
		c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath(c.makeKey(prefix, shard)), file.Content)
	}
	named, forgotten, retained, purged, lostName := c.makeFile(1), c.makeFile(1), c.makeFile(1), c.makeFile(1), c.makeFile(0)
	c.Upload(named.Content)
	c.Upload(retained.Content)
	putObject("purged", 0, purged)
	c.loseChangesOfShard(func() {
		putObject("named", 0, named)
		putObject("forgotten", 0, forgotten)
		putObject("retained", 0, retained)
		putObject("lost", 1, lostName)
		c.RequireStatus(http.StatusNoContent, http.MethodDelete, getObjectPath(c.makeKey("retained", 0)), nil)
		c.RequireStatus(http.StatusNoContent, http.MethodDelete, getObjectPath(c.makeKey("purged", 0))+"?purge=true", nil)
	})

	for _, file := range []clustertest.File{named, forgotten} {
		c.RequireStatus(http.StatusConflict, http.MethodDelete, getFilePath(file), nil)
	}
	for _, file := range []clustertest.File{retained, purged, lostName} {
		c.deleteByHash(file)
		c.WaitForDiskCopies(file, 0)
	}
	// It would fail for a version that the delete has left.
	c.requireRecovery(1, "--finish")
	c.requireContent(getObjectPath(c.makeKey("named", 0)), named.Content)
	c.requireContent(getObjectPath(c.makeKey("forgotten", 0)), forgotten.Content)
}

func TestUploadGivesDanglingNameItsReference(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = 2 })
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	files, paths := []clustertest.File{c.makeFile(0), c.makeFile(0)}, []string{getObjectPath(c.makeKey("kept", 1)), getObjectPath(c.makeKey("removed", 1))}
	for index, file := range files {
		c.RequireStatus(http.StatusOK, http.MethodPut, paths[index], file.Content)
	}
	c.loseChangesOfShard(func() {
		for index, file := range files {
			c.RequireStatus(http.StatusNoContent, http.MethodDelete, paths[index], nil)
			c.WaitForDiskCopies(file, 0)
		}
	})
	c.RequireOperatorCommand(cliutil.ExitDegraded, nil, "recover", "--finish")
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, paths[1], nil)

	for _, file := range files {
		c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath("other"), file.Content)
		c.RequireStatus(http.StatusNoContent, http.MethodDelete, getObjectPath("other"), nil)
	}
	c.WaitForDiskCopies(files[1], 0)
	c.requireContent(paths[0], files[0].Content)
	c.RequireStatus(http.StatusConflict, http.MethodDelete, getFilePath(files[0]), nil)
}
