//go:build unix

package recovery

import (
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

func startClusterWithRetention(t *testing.T) testCluster {
	c := startCluster(t, func(options *localcluster.Options) {
		options.Settings.ShardCount = 2
		options.Settings.SetRetention(time.Hour)
	})
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	return c
}

func TestDeleteByHashOfRetainedVersionSucceedsBeforeRecoveryEnds(t *testing.T) {
	c := startClusterWithRetention(t)
	c.loseChangesOfShard(func() {})
	file := c.makeFile(1)
	c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath("a"), file.Content)
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, getObjectPath("a"), nil)
	c.deleteByHash(file)
	c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(file), nil)
	c.WaitForDiskCopies(file, 0)
}

func TestAdviceForDanglingVersionKeepsItsObject(t *testing.T) {
	c := startClusterWithRetention(t)
	key, replaced, current := c.makeKey("a", 1), c.makeFile(0), c.makeFile(0)
	c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath(key), replaced.Content)
	c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath(key), current.Content)
	c.loseChangesOfShard(func() { c.deleteByHash(replaced) })

	result := c.RunCommand("recover", "--finish", "--cluster-file", c.Manifest().ClusterFile)
	version := regexp.MustCompile(`retained version (\S+) of`).FindStringSubmatch(string(result.Output))
	advice := regexp.MustCompile(`retained version with '([^']+)'`).FindStringSubmatch(string(result.Output))
	if result.ExitCode != cliutil.ExitDegraded || version == nil || advice == nil {
		t.Fatalf("recover exited with %d and printed %q; expected a dangling version, and the command that deletes it", result.ExitCode, result.Output)
	}
	arguments := append(strings.Fields(strings.Replace(advice[1], "ID", version[1], 1)), "archive/"+key)
	if result := c.RunCommand(arguments...); result.ExitCode != 0 {
		t.Fatalf("%q returned %+v; expected exit code 0", arguments, result)
	}
	c.requireContent(getObjectPath(key), current.Content)
	c.requireRecovery(0, "--finish")
}
