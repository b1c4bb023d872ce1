//go:build unix

package recovery

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// commitOnFirstCoordinator accepts the loss of the log stores, and prepares the epoch everywhere, but commits it on one coordinator.
func (c testCluster) commitOnFirstCoordinator(options operator.LossOptions) {
	c.T.Helper()
	c.loseLogStores()
	c.interruptLoss("replicas created", nil, options)
	first := c.GetPool().Get(options.Coordinators[0])
	c.WaitUntil(func() error {
		status, err := wire.GetCoordinatorStatus.Call(c.T.Context(), first, &wire.Empty{})
		if err == nil && status.PreparedEpoch != 0 {
			_, err = wire.CommitRestore.Call(c.T.Context(), first, &wire.CommitRestoreRequest{Epoch: status.PreparedEpoch})
		}
		return err
	})
}

// commitBackupOnFirstCoordinator is commitOnFirstCoordinator with --only-from backup.
func (c testCluster) commitBackupOnFirstCoordinator(addresses []string, backupPath string) {
	c.T.Helper()
	options := operator.LossOptions{RestoreOptions: makeRestoreOptions(addresses), OnlySources: []string{operator.SourceBackup}}
	clusterFile, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
	c.Require(err)
	options.BackupFile, err = operator.OpenBackup(backupPath, clusterFile.Key)
	c.Require(err)
	defer options.BackupFile.Close()
	c.commitOnFirstCoordinator(options)
}

func TestChangedChoiceAfterPartialCommitKeepsChosenHistory(t *testing.T) {
	c := startCluster(t, useThreeOfEachServer)
	contents, backupPath, addresses := c.putObjects(namedContents{}, 1), c.TakeBackup(), c.getAddresses(c.coordinators...)
	c.putObjects(contents, 6)
	c.commitBackupOnFirstCoordinator(addresses, backupPath)
	c.AcceptLoss("--only-from", addresses[1], backupPath)
	c.startPeers()
	c.requireObjects(contents)
}

func TestChoiceOfAnyServerAfterPartialCommitIsRefused(t *testing.T) {
	c := startCluster(t, useThreeOfEachServer)
	contents, backupPath, addresses := c.putObjects(namedContents{}, 1), c.TakeBackup(), c.getAddresses(c.coordinators...)
	c.putObjects(contents, 6)
	c.commitBackupOnFirstCoordinator(addresses, backupPath)
	for _, choices := range []string{"servers", "servers,backup"} {
		c.RequireOperatorCommand(cliutil.ExitConflict, nil, "restore", "--accept-loss", "--only-from", choices, backupPath)
	}
	c.AcceptLoss("--only-from", addresses[1], backupPath)
	c.startPeers()
	c.requireObjects(contents)
}

func TestChangedChoiceAfterPartialCommitMustCoverPreparedGroups(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.Settings.ReplicaCount, options.Settings.ShardCount = 3, 1, 3
	})
	contents, addresses := c.putObjects(namedContents{}, 12), c.getAddresses(c.coordinators...)
	c.commitOnFirstCoordinator(operator.LossOptions{RestoreOptions: makeRestoreOptions(addresses)})
	c.RequireOperatorCommand(cliutil.ExitConflict, nil, "restore", "--accept-loss", "--only-from", addresses[1])
	c.RequireOperatorCommand(cliutil.ExitConflict, nil, "restore", "--accept-loss", "--dry-run")
	c.AcceptLoss()
	c.startPeers()
	c.requireObjects(contents)
}
