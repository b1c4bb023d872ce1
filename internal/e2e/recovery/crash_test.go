//go:build unix

package recovery

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// namedContents has the content of each acknowledged key.
type namedContents map[string][]byte

// putObjects adds count objects to contents, and creates their bucket first if there are none yet.
func (c testCluster) putObjects(contents namedContents, count int) namedContents {
	c.T.Helper()
	if len(contents) == 0 {
		c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	}
	for range count {
		key := fmt.Sprintf("object-%d", len(contents))
		contents[key] = clustertest.MakeContent(100)
		c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath(key), contents[key])
	}
	return contents
}

func (c testCluster) requireObjects(contents namedContents) {
	c.T.Helper()
	for key, content := range contents {
		c.requireContent(getObjectPath(key), content)
	}
}

func (c testCluster) getAddresses(names ...string) (addresses []string) {
	for _, name := range names {
		addresses = append(addresses, c.GetNodeFlag(name, "--link-address"))
	}
	return addresses
}

// loseLogStores leaves the coordinators' disks as the only history, without the applies that they have not synced.
func (c testCluster) loseLogStores() {
	c.T.Helper()
	c.ApplyToNodes(c.KillNode, c.coordinators...)
	c.DestroyNodes(c.gateways...)
	c.ApplyToNodes(c.StartNode, c.coordinators...)
}

var crashesEachServer = flag.Bool("crash-each-server", false, "repeat the crash tests for each of three coordinators and three gateways")

// runForCrashTargets runs test with each selection of the servers that are killed. The command itself ends at the same step, or at
// its next call to one of them. Coordinators and gateways differ only in the groups that they lead or store, so the default omits some.
func runForCrashTargets(t *testing.T, test func(t *testing.T, selectNodes func(testCluster) []string)) {
	t.Parallel()
	targets := map[string]func(testCluster) []string{
		"command":      func(testCluster) []string { return nil },
		"every server": func(c testCluster) []string { return c.ListServers() },
	}
	for index := range 3 {
		if index != 1 || *crashesEachServer {
			targets[fmt.Sprint("coordinator ", index)] = func(c testCluster) []string { return c.coordinators[index : index+1] }
		}
		if index == 0 || *crashesEachServer {
			targets[fmt.Sprint("gateway ", index)] = func(c testCluster) []string { return c.gateways[index : index+1] }
		}
	}
	for name, selectNodes := range targets {
		t.Run(name, func(t *testing.T) { test(t, selectNodes) })
	}
}

// interruptCommand runs command, and kills and restarts the nodes at its first log line with step. Without nodes, it ends the
// command there. Otherwise it ends the command once that waits for something.
func (c testCluster) interruptCommand(step string, nodes []string, command func(context.Context, *operator.Session) error) {
	c.T.Helper()
	ctx, cancel := context.WithCancel(c.T.Context())
	defer cancel()
	isReached := false
	err := command(ctx, c.OpenSession(func(line string) {
		if isReached && strings.Contains(line, "msg=waiting") {
			cancel()
		} else if !isReached && strings.Contains(line, step) {
			if isReached = true; len(nodes) == 0 {
				cancel()
			}
			c.ApplyToNodes(c.KillNode, nodes...)
		}
	}))
	if !isReached {
		c.T.Fatalf("the command returned %v without logging %s", err, step)
	}
	c.ApplyToNodes(c.StartNode, nodes...)
}

func makeRestoreOptions(coordinators []string) operator.RestoreOptions {
	return operator.RestoreOptions{Coordinators: coordinators, EditSettings: func(*wire.Settings) error { return nil }, WaitTimeout: clustertest.WaitTimeout}
}

var lossSteps = []string{"histories frozen", "group sent", "replicas created", "replicas started"}

// interruptLoss is interruptCommand for an accepted loss.
func (c testCluster) interruptLoss(step string, nodes []string, options operator.LossOptions) {
	c.T.Helper()
	options.Credential = &wire.Credential{AccessKey: identity.NewAccessKey(), Name: "restored"}
	c.interruptCommand(step, nodes, func(ctx context.Context, session *operator.Session) error {
		_, err := session.AcceptLoss(ctx, options)
		return err
	})
}

// Each shard has one replica, which each loss moves to another coordinator. So any early discard loses names.
func TestCrashAtEachStepOfAcceptedLossLosesNoName(t *testing.T) {
	runForCrashTargets(t, func(t *testing.T, selectNodes func(testCluster) []string) {
		c := startCluster(t, func(options *localcluster.Options) {
			useThreeOfEachServer(options)
			options.Settings.ReplicaCount, options.Settings.ShardCount = 1, 3
		})
		contents, addresses := c.putObjects(namedContents{}, 12), c.getAddresses(c.coordinators...)
		for index, step := range lossSteps {
			c.loseLogStores()
			options := operator.LossOptions{RestoreOptions: makeRestoreOptions(addresses)}
			if options.LogStores = addresses; index%2 == 0 {
				options.Coordinators = []string{addresses[2], addresses[0]}
			}
			c.interruptLoss(step, selectNodes(c), options)
			c.AcceptLoss("--coordinators", strings.Join(options.Coordinators, ","), "--log-stores", strings.Join(addresses, ","))
			c.startPeers()
			c.requireObjects(contents)
			c.putObjects(contents, 3)
		}
	})
}

// One shard is only in the backup, and the others have later names that are only on the coordinators.
func TestCrashAtEachStepOfMixedLossLosesNoName(t *testing.T) {
	runForCrashTargets(t, func(t *testing.T, selectNodes func(testCluster) []string) {
		c := startCluster(t, useThreeOfEachServer)
		contents := c.putObjects(namedContents{}, 8)
		clusterFile, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
		c.Require(err)
		for index, step := range lossSteps {
			backupPath, key := c.TakeBackup(), c.makeKey(fmt.Sprint("later-", index, "-"), 1)
			contents[key] = c.makeFile(1).Content
			c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath(key), contents[key])
			c.loseGroup(wire.GetShardGroup(0))
			options := operator.LossOptions{RestoreOptions: makeRestoreOptions(c.getAddresses(c.coordinators...)), OnlySources: []string{operator.AnyServer}}
			options.BackupFile, err = operator.OpenBackup(backupPath, clusterFile.Key)
			c.Require(err)
			c.interruptLoss(step, selectNodes(c), options)
			options.BackupFile.Close()
			c.AcceptLoss("--only-from", operator.AnyServer, backupPath)
			c.startPeers()
			c.requireObjects(contents)
		}
	})
}

func TestCrashAtEachStepOfRestoreLosesNoName(t *testing.T) {
	runForCrashTargets(t, func(t *testing.T, selectNodes func(testCluster) []string) {
		c := startCluster(t, useThreeOfEachServer)
		contents := c.putObjects(namedContents{}, 6)
		for groupID := range 3 {
			c.DestroyNodes(c.coordinators...)
			options := makeRestoreOptions(c.getAddresses(c.coordinators...))
			c.interruptCommand(fmt.Sprintf(`"group restored" group=%d`, groupID), selectNodes(c), func(ctx context.Context, session *operator.Session) error {
				_, err := session.Restore(ctx, options)
				return err
			})
			c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore")
			c.startPeers()
			c.requireObjects(contents)
			c.putObjects(contents, 3)
		}
	})
}

// crashWithCommand returns a function that, at its first call, ends a command's context, and kills and restarts the nodes.
func (c testCluster) crashWithCommand(nodes []string) (ctx context.Context, crash func()) {
	ctx, cancel := context.WithCancel(c.T.Context())
	return ctx, sync.OnceFunc(func() {
		cancel()
		c.ApplyToNodes(c.KillNode, nodes...)
		c.ApplyToNodes(c.StartNode, nodes...)
	})
}

// openCrashingSession calls crash at each log line with step.
func (c testCluster) openCrashingSession(step string, crash func()) *operator.Session {
	return c.OpenSession(func(line string) {
		if strings.Contains(line, step) {
			crash()
		}
	})
}

func (c testCluster) requireCrash(ctx context.Context, commandErr error) {
	c.T.Helper()
	if ctx.Err() == nil {
		c.T.Fatalf("the command returned %v without reaching the step of the crash", commandErr)
	}
}

func TestCrashAtEachStepOfRecoverLosesNothing(t *testing.T) {
	runForCrashTargets(t, testCrashesOfRecover)
	t.Run("every coordinator", func(t *testing.T) { testCrashesOfRecover(t, func(c testCluster) []string { return c.coordinators }) })
}

func testCrashesOfRecover(t *testing.T, selectNodes func(testCluster) []string) {
	c := startCluster(t, useThreeOfEachServer)
	contents, backupPath := c.putObjects(namedContents{}, 2), c.TakeBackup()
	files := []clustertest.File{c.makeFile(0), c.makeFile(1)}
	for _, file := range files {
		c.uploadToAll(file.Content)
	}
	c.loseServers(backupPath)
	// Once every file is recorded, a run reports the first after it has finished shard 0.
	const lastStep = "no line, but the end of the first shard"
	for _, step := range []string{"peers listed", "no line, but the first recovered file", lastStep} {
		if step == lastStep {
			c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "recover")
		}
		ctx, crash := c.crashWithCommand(selectNodes(c))
		options := operator.RecoveryOptions{MinCopies: 1, ForgetsLostFiles: true, Finishes: true, OnFile: func(operator.RecoveredFile) error {
			crash()
			return nil
		}}
		_, err := c.openCrashingSession(step, crash).Recover(ctx, options)
		c.requireCrash(ctx, err)
		c.startPeers()
	}
	listPath := filepath.Join(t.TempDir(), "recovered.txt")
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "recover", "--forget-lost", "--finish", "--file-list", listPath)
	c.requireListed(listPath, files...)
	c.requireFiles(files...)
	c.requireObjects(contents)
	c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(absentFile), nil)
}

// The command repeats one request until the groups serve, so its only step is the wait.
func TestCrashDuringRefillLosesNothing(t *testing.T) {
	runForCrashTargets(t, func(t *testing.T, selectNodes func(testCluster) []string) {
		c := startCluster(t, useThreeOfEachServer)
		contents := c.putObjects(namedContents{}, 6)
		c.loseLogStores()
		ctx, crash := c.crashWithCommand(selectNodes(c))
		c.requireCrash(ctx, c.openCrashingSession("waiting", crash).RefillLogStores(ctx, clustertest.WaitTimeout))
		c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "log-stores", "refill", "--confirm-current")
		c.startPeers()
		c.requireObjects(c.putObjects(contents, 1))
	})
}

// The added coordinator is killed along with the selected servers.
func TestCrashAtEachStepOfCoordinatorChangeLosesNothing(t *testing.T) {
	runForCrashTargets(t, func(t *testing.T, selectNodes func(testCluster) []string) {
		c := startCluster(t, useThreeOfEachServer)
		contents, removed := c.putObjects(namedContents{}, 6), c.getAddresses(c.coordinators...)[0]
		added, addedDirectory := c.SelectAddress(), t.TempDir()
		killAdded := c.startServerAt("coordinator", added, addedDirectory)
		// The first step is the wait for the replicas. The others are the writes of the cluster file, before and after the release.
		for crashingWrite, step := range []string{"waiting", "no line", "no line"} {
			ctx, crash := c.crashWithCommand(selectNodes(c))
			session := c.openCrashingSession(step, crash)
			// The command is refused until enough coordinators answer.
			c.WaitUntil(func() error {
				writeCount := 0
				_, err := session.ChangeCoordinators(ctx, added, []string{removed}, clustertest.WaitTimeout, func(addresses []string) error {
					if writeCount++; writeCount >= crashingWrite {
						crash()
						return ctx.Err()
					}
					session.ClusterFile.CoordinatorAddresses = addresses
					return session.ClusterFile.Save(c.Manifest().ClusterFile)
				})
				if ctx.Err() == nil {
					return fmt.Errorf("the command returned %w before the crash", err)
				}
				return nil
			})
			if len(selectNodes(c)) > 0 {
				killAdded()
				killAdded = c.startServerAt("coordinator", added, addedDirectory)
			}
		}
		c.startPeers() // The command fails at once while no restarted coordinator listens.
		c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "coordinators", "replace", removed, added)
		c.ApplyToNodes(c.KillNode, c.coordinators[0])
		c.startPeers()
		c.requireObjects(c.putObjects(contents, 1))
	})
}

// requireListed ends the test unless the --file-list at path has files.
func (c testCluster) requireListed(path string, files ...clustertest.File) {
	c.T.Helper()
	list, err := os.ReadFile(path)
	if c.Require(err); slices.ContainsFunc(files, func(file clustertest.File) bool { return !strings.Contains(string(list), file.Hash) }) {
		c.T.Fatalf("the file list is %q; expected all %d recovered files", list, len(files))
	}
}
