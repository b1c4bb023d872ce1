//go:build unix

package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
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
