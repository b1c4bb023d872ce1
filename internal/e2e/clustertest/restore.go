//go:build unix

package clustertest

import (
	"path/filepath"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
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
	ClosedBuckets []string `json:"closed_buckets"`
	Token         string
}

// AcceptLoss runs holdfast restore --accept-loss with arguments, and resumes the suspended credentials.
func (c *Cluster) AcceptLoss(arguments ...string) (result RestoreResult) {
	c.T.Helper()
	c.RequireOperatorCommand(cliutil.ExitSuccess, &result, append([]string{"restore", "--accept-loss"}, arguments...)...)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "resume", "--all")
	return result
}
