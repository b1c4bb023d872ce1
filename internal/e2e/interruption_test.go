//go:build unix

package e2e

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// logHook runs action before the operator continues from a log line that contains text.
type logHook struct {
	text   string
	action func()
}

func (c *testCluster) openSession(hook *logHook) *operator.Session {
	return c.OpenSession(func(line string) {
		if hook.action != nil && strings.Contains(line, hook.text) {
			hook.action()
			hook.action = nil
		}
	})
}

// startBackedUpCluster returns a cluster of two shards with one file, and the path of its backup.
func startBackedUpCluster(t *testing.T, coordinatorCount int) (*testCluster, clustertest.File, string) {
	cluster := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target, options.CoordinatorCount = localcluster.GeneratePeers(3), 3, coordinatorCount
	})
	file, path := cluster.uploadToAll(clustertest.MakeContent(1000)), filepath.Join(t.TempDir(), "catalog.backup")
	cluster.RequireOperatorCommand(cliutil.ExitSuccess, nil, "backup", path)
	return cluster, file, path
}

func TestRestoreDryRunVerifiesAndChangesNothing(t *testing.T) {
	cluster, file, path := startBackedUpCluster(t, 1)
	clusterFile := mustSucceed(os.ReadFile(cluster.Manifest().ClusterFile))(t)
	cluster.ApplyToNodes(cluster.WipeNode, cluster.ListNodes(localcluster.RoleCoordinator)...)
	otherAddress := strings.TrimPrefix(cluster.Manifest().Gateways[0], "http://")
	var result struct {
		Backup   operator.BackupSummary
		Restored *bool
	}
	cluster.RequireOperatorCommand(cliutil.ExitSuccess, &result, "restore", "--dry-run", path, "--coordinators", otherAddress)
	if result.Restored == nil || *result.Restored || result.Backup.ShardCount != 2 {
		t.Errorf("the result is %+v; expected 2 shards that were not restored", result)
	}
	if !bytes.Equal(mustSucceed(os.ReadFile(cluster.Manifest().ClusterFile))(t), clusterFile) {
		t.Error("the dry run changed the cluster file")
	}
	content := mustSucceed(os.ReadFile(path))(t)
	cluster.Require(os.WriteFile(path+".truncated", content[:len(content)-1], 0o600))
	cluster.RequireOperatorCommand(cliutil.ExitCorrupt, nil, "restore", "--dry-run", path+".truncated")

	cluster.destroyCoordinators()
	cluster.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", "--dry-run", path)
	cluster.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", path)
	cluster.waitUntilReadable(file)
}

func TestInterruptedBackupKeepsEarlierBackup(t *testing.T) {
	cluster, _, path := startBackedUpCluster(t, 1)
	earlier, coordinators := mustSucceed(os.ReadFile(path))(t), cluster.ListNodes(localcluster.RoleCoordinator)
	cluster.uploadToAll(clustertest.MakeContent(1000))
	for _, fault := range []string{"cancellation", "coordinator restart"} {
		ctx, cancel := context.WithCancel(t.Context())
		hook := &logHook{"group saved", cancel}
		if fault == "coordinator restart" {
			hook.action = func() {
				cluster.ApplyToNodes(cluster.KillNode, coordinators...)
				cluster.ApplyToNodes(cluster.StartNode, coordinators...)
			}
		}
		_, err := operator.SaveBackup(ctx, path, cluster.openSession(hook).WriteBackup)
		if cancel(); err == nil || !strings.Contains(err.Error(), "run backup again") {
			t.Errorf("after a %s, Backup returned %v; expected the advice to run it again", fault, err)
		}
		entries := mustSucceed(os.ReadDir(filepath.Dir(path)))(t)
		if len(entries) != 1 || !bytes.Equal(mustSucceed(os.ReadFile(path))(t), earlier) {
			t.Fatalf("after a %s, the directory has %v; expected only the unchanged earlier backup", fault, entries)
		}
	}
	cluster.RequireOperatorCommand(cliutil.ExitSuccess, nil, "backup", path)
}

func TestInterruptedChangeOfCoordinatorsFinishesWhenRepeated(t *testing.T) {
	d, original := startDeployment(t, 1)
	files, added := []clustertest.File{d.UploadOnce(clustertest.MakeContent(1000))}, d.startCoordinator(d.SelectAddress())
	d.WaitUntil(func() error {
		// The command is refused until the new coordinator answers.
		err := clustertest.RunOperatorCommand(t.Context(), d.clusterFile, cliutil.ExitSuccess, nil, "coordinators", "replace", original[0], added, "--wait=1ns")
		if err == nil {
			t.Fatal("the change finished within --wait")
		} else if strings.Contains(err.Error(), "the change continues") {
			return nil
		}
		return err
	})
	d.runCommand(cliutil.ExitSuccess, nil, "coordinators", "replace", original[0], added)
	d.killProcess(original[0])
	d.waitForCoordinators(d.clusterFile, 1)
	d.requireServing(files)
}

func TestInterruptedAcceptanceOfLossCanBeRepeated(t *testing.T) {
	for name, test := range map[string]struct {
		logText     string
		isCancelled bool
	}{
		"cancelled while sending": {`"group sent" group=0`, true},
		"crash while sending":     {`"group sent" group=0`, false},
		"crash before replicas":   {`"group sent" group=2`, false},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, file, path := startBackedUpCluster(t, 3)
			cluster.DestroyNodes(cluster.ListServers()...)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			hook, crashed := &logHook{test.logText, cancel}, cluster.ListNodes(localcluster.RoleCoordinator)[0]
			if !test.isCancelled {
				hook.action = func() { cluster.ApplyToNodes(cluster.KillNode, crashed) }
			}
			session := cluster.openSession(hook)
			backup := mustSucceed(operator.OpenBackup(path, session.ClusterFile.Key))(t)
			defer backup.Close()
			options := operator.LossOptions{Credential: &wire.Credential{AccessKey: identity.NewAccessKey(), Name: "restored"}, RestoreOptions: operator.RestoreOptions{
				Coordinators: session.ClusterFile.CoordinatorAddresses, BackupFile: backup, EditSettings: func(*wire.Settings) error { return nil }, WaitTimeout: time.Minute,
			}}
			if _, err := session.AcceptLoss(ctx, options); err == nil || !strings.Contains(err.Error(), "run restore again") {
				t.Fatalf("AcceptLoss returned %v; expected the advice to run it again", err)
			}
			if !test.isCancelled {
				cluster.ApplyToNodes(cluster.StartNode, crashed)
			}
			cluster.AcceptLoss(path)
			cluster.WaitForPeersOnline(3)
			cluster.WaitForHolders(file, "online", 3)
			cluster.waitUntilReadable(file, cluster.Upload(clustertest.MakeContent(1000)))
		})
	}
}
