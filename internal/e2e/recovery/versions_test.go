//go:build unix

package recovery

import (
	"encoding/hex"
	"errors"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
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

// The test takes the steps of a gateway that crashes after the purge: the decision, and the purge of the only version.
func TestRetryOfInterruptedDeleteByHashSucceedsBeforeRecoveryEnds(t *testing.T) {
	c := startClusterWithRetention(t)
	c.loseChangesOfShard(func() {})
	file, leader := c.makeFile(1), c.Client().GetLeader(wire.GetShardGroup(1))
	c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath("a"), file.Content)
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, getObjectPath("a"), nil)
	fileID, err := hex.DecodeString(file.FileID)
	c.Require(err)
	c.WaitUntil(func() error {
		current, err := wire.InspectDelete.Call(t.Context(), leader, &wire.InspectDeleteRequest{Shard: 1, FileId: fileID})
		if err != nil {
			return err
		}
		decision := &wire.NameCommand{Command: &wire.NameCommand_BeginFileDelete{BeginFileDelete: &wire.BeginFileDelete{
			FileId: fileID, VolumeId: current.VolumeId, Generation: current.Generation, ReferenceVersion: current.ReferenceVersion, OperationMs: time.Now().UnixMilli(),
		}}}
		result, err := wire.ApplyName.Call(t.Context(), leader, &wire.ApplyNameRequest{Shard: 1, Command: decision})
		if err == nil && result.Status != wire.NameResult_STATUS_OK {
			err = errors.New("the decision has " + result.Status.String())
		}
		return err
	})
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, getObjectPath("a")+"?purge=true", nil)
	c.WaitForDiskCopies(file, 0)

	c.deleteByHash(file)
	c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(file), nil)
	c.requireRecovery(0, "--finish")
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
