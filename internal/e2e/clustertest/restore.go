//go:build unix

package clustertest

import (
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
)

// TakeBackup returns the path of a new backup.
func (c *Cluster) TakeBackup() (path string) {
	c.T.Helper()
	path = filepath.Join(c.T.TempDir(), "catalog.backup")
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "backup", path)
	return path
}

// ListServers returns the names of the coordinators, and then of the gateways.
func (c *Cluster) ListServers() []string {
	return slices.Concat(c.ListNodes(localcluster.RoleCoordinator), c.ListNodes(localcluster.RoleGateway))
}

// DestroyNodes kills the nodes, and starts them with empty disks.
func (c *Cluster) DestroyNodes(names ...string) {
	c.T.Helper()
	c.ApplyToNodes(c.WipeNode, names...)
	c.ApplyToNodes(c.StartNode, names...)
}

// RestoreResult is the output of holdfast restore.
type RestoreResult struct {
	Groups        []operator.GroupSource
	ClosedBuckets []string              `json:"closed_buckets"`
	AbsentNames   []operator.AbsentName `json:"first_absent_names"`
	Token         string
}

// AcceptLoss runs holdfast restore --accept-loss with arguments, and resumes the suspended credentials.
func (c *Cluster) AcceptLoss(arguments ...string) (result RestoreResult) {
	c.T.Helper()
	c.RequireOperatorCommand(cliutil.ExitSuccess, &result, append([]string{"restore", "--accept-loss"}, arguments...)...)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "resume", "--all")
	return result
}

// logHook passes each line of a log to a function.
type logHook func(line string)

func (h logHook) Write(line []byte) (int, error) {
	h(string(line))
	return len(line), nil
}

// OpenSession returns an operator's session that continues from each line of its log only after onLogLine has returned.
func (c *Cluster) OpenSession(onLogLine func(line string)) *operator.Session {
	c.T.Helper()
	clusterFile, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
	c.Require(err)
	session := operator.NewSession(clusterFile, WaitTimeout, slog.New(slog.NewTextHandler(logHook(onLogLine), nil)))
	c.T.Cleanup(session.Close)
	return session
}
