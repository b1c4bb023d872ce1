//go:build unix

package recovery

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

type testCluster struct {
	*clustertest.Cluster
	coordinators []string
}

// startCluster starts six peers, which all hold each file, and one shard. configure may be nil.
func startCluster(t *testing.T, configure func(*localcluster.Options)) testCluster {
	cluster := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target, options.Settings.ShardCount = localcluster.GeneratePeers(6), 6, 1
		if configure != nil {
			configure(options)
		}
	})
	return testCluster{cluster, cluster.ListNodes(localcluster.RoleCoordinator)}
}

func (c testCluster) uploadToAll(content []byte) (file clustertest.File, holders []string) {
	c.T.Helper()
	file = c.Upload(content)
	return file, c.WaitForHolders(file, "online", int(c.Options.Settings.Target))
}

func (c testCluster) takeBackup() (path string) {
	c.T.Helper()
	path = filepath.Join(c.T.TempDir(), "catalog.backup")
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "backup", path)
	return path
}

func (c testCluster) wipeCoordinators() {
	c.T.Helper()
	c.ApplyToNodes(c.WipeNode, c.coordinators...)
	c.ApplyToNodes(c.StartNode, c.coordinators...)
}

// killHolders kills the coordinators first, which would otherwise repair the file between the kills of two holders.
func (c testCluster) killHolders(holders []string) {
	c.T.Helper()
	c.ApplyToNodes(c.KillNode, slices.Concat(c.coordinators, holders)...)
}

func (c testCluster) waitForRunningPeers() {
	c.T.Helper()
	c.WaitForPeersOnline(len(slices.DeleteFunc(c.ListNodes(localcluster.RolePeer), func(name string) bool { return !c.IsNodeRunning(name) })))
}

// restoreBackup starts returningPeers once the coordinators have stopped, so that they receive no order of the lost history.
func (c testCluster) restoreBackup(path string, returningPeers ...string) {
	c.T.Helper()
	c.wipeCoordinators()
	c.ApplyToNodes(c.StartNode, returningPeers...)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", path)
	c.waitForRunningPeers()
}

func (c testCluster) runRecover(expected cliutil.ExitCode, flags ...string) (report operator.RecoveryReport) {
	c.T.Helper()
	c.RequireOperatorCommand(expected, &report, append([]string{"recover"}, flags...)...)
	return report
}

func getFilePath(file clustertest.File) string { return "/v1/files/" + file.Hash }

// deleteByHash repeats a delete until it has status 204, or 404 after an earlier attempt.
func (c testCluster) deleteByHash(file clustertest.File) {
	c.T.Helper()
	c.WaitUntil(func() error {
		if code := c.WaitForAnswer(0, http.MethodDelete, getFilePath(file), nil).StatusCode; code != http.StatusNoContent && code != http.StatusNotFound {
			return fmt.Errorf("the delete has status %d", code)
		}
		return nil
	})
}

func (c testCluster) waitUntilReadable(file clustertest.File) {
	c.T.Helper()
	c.WaitUntil(func() error { return c.CheckRead(file) })
}

func (c testCluster) runRecoverWithAnyExitCode(flags ...string) (report operator.RecoveryReport) {
	c.T.Helper()
	result := c.RunCommand(append([]string{"recover", "--json", "--cluster-file", c.Manifest().ClusterFile}, flags...)...)
	if err := json.Unmarshal(result.Output, &report); err != nil {
		c.T.Fatalf("recover has exit code %d and no report: %s", result.ExitCode, result.Log)
	}
	return report
}

func (c testCluster) listOtherPeers(excluded []string) []string {
	return slices.DeleteFunc(c.ListNodes(localcluster.RolePeer), func(name string) bool { return slices.Contains(excluded, name) })
}
