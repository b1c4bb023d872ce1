//go:build unix

package recovery

import (
	"context"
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

// crashTargets select the servers that are killed. The command itself ends at the same step, or at its next call to one of them.
var crashTargets = map[string]func(testCluster) []string{
	"command":           func(testCluster) []string { return nil },
	"first coordinator": func(c testCluster) []string { return c.coordinators[:1] },
	"last coordinator":  func(c testCluster) []string { return c.coordinators[len(c.coordinators)-1:] },
	"every server":      func(c testCluster) []string { return c.ListServers() },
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

// Each shard has one replica, which each loss moves to another coordinator. So any early discard loses names.
func TestCrashAtEachStepOfAcceptedLossLosesNoName(t *testing.T) {
	t.Parallel()
	for name, selectNodes := range crashTargets {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, func(options *localcluster.Options) {
				options.CoordinatorCount, options.Settings.ReplicaCount, options.Settings.ShardCount = 3, 1, 3
			})
			contents, addresses := c.putObjects(namedContents{}, 12), c.getAddresses(c.coordinators...)
			for index, step := range []string{"histories frozen", "group sent", "replicas created", "replicas started"} {
				c.loseLogStores()
				options := operator.LossOptions{RestoreOptions: makeRestoreOptions(addresses), Credential: &wire.Credential{AccessKey: identity.NewAccessKey(), Name: "restored"}}
				if options.LogStores = addresses; index%2 == 0 {
					options.Coordinators = []string{addresses[2], addresses[0]}
				}
				c.interruptCommand(step, selectNodes(c), func(ctx context.Context, session *operator.Session) error {
					_, err := session.AcceptLoss(ctx, options)
					return err
				})
				c.AcceptLoss("--coordinators", strings.Join(options.Coordinators, ","), "--log-stores", strings.Join(addresses, ","))
				c.startPeers()
				c.requireObjects(contents)
				c.putObjects(contents, 3)
			}
		})
	}
}

func TestCrashAtEachStepOfRestoreLosesNoName(t *testing.T) {
	t.Parallel()
	for name, selectNodes := range crashTargets {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, useThreeOfEachServer)
			contents := c.putObjects(namedContents{}, 6)
			for _, step := range []string{`"group restored" group=0`, `"group restored" group=1`} {
				c.DestroyNodes(c.coordinators...)
				options := makeRestoreOptions(c.getAddresses(c.coordinators...))
				c.interruptCommand(step, selectNodes(c), func(ctx context.Context, session *operator.Session) error {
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

func TestCrashAtEachStepOfOtherRepairsLosesNothing(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"command", "first coordinator", "every server"} {
		t.Run("recover/"+name, func(t *testing.T) {
			c := startCluster(t, nil)
			contents, backupPath := c.putObjects(namedContents{}, 2), c.TakeBackup()
			first, _ := c.uploadNewFile()
			second, _ := c.uploadNewFile()
			c.loseServers(backupPath)
			for _, step := range []string{"peers listed", "no line, but the first recovered file"} {
				ctx, crash := c.crashWithCommand(crashTargets[name](c))
				_, err := c.openCrashingSession(step, crash).Recover(ctx, operator.RecoveryOptions{MinCopies: 1, OnFile: func(operator.RecoveredFile) error {
					crash()
					return nil
				}})
				c.requireCrash(ctx, err)
				c.startPeers()
			}
			listPath := filepath.Join(t.TempDir(), "recovered.txt")
			c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "recover", "--finish", "--file-list", listPath)
			c.requireListed(listPath, first, second)
			c.requireFiles(first, second)
			c.requireObjects(contents)
		})
		t.Run("refill/"+name, func(t *testing.T) {
			c := startCluster(t, useThreeOfEachServer)
			contents := c.putObjects(namedContents{}, 6)
			c.loseLogStores()
			ctx, crash := c.crashWithCommand(crashTargets[name](c))
			c.requireCrash(ctx, c.openCrashingSession("waiting", crash).RefillLogStores(ctx, clustertest.WaitTimeout))
			c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "log-stores", "refill", "--confirm-current")
			c.startPeers()
			c.requireObjects(c.putObjects(contents, 1))
		})
		t.Run("coordinators replace/"+name, func(t *testing.T) {
			c := startCluster(t, useThreeOfEachServer)
			contents, removed := c.putObjects(namedContents{}, 6), c.getAddresses(c.coordinators...)[0]
			added, _ := c.startServer("coordinator")
			for _, step := range []string{"waiting", "no line, but the write of the cluster file"} {
				ctx, crash := c.crashWithCommand(crashTargets[name](c))
				session := c.openCrashingSession(step, crash)
				// The command is refused until enough coordinators answer.
				c.WaitUntil(func() error {
					_, err := session.ChangeCoordinators(ctx, added, removed, clustertest.WaitTimeout, func([]string) error {
						crash()
						return ctx.Err()
					})
					if ctx.Err() == nil {
						return fmt.Errorf("the command returned %w before the crash", err)
					}
					return nil
				})
			}
			c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "coordinators", "replace", removed, added)
			c.ApplyToNodes(c.KillNode, c.coordinators[0])
			c.startPeers()
			c.requireObjects(c.putObjects(contents, 1))
		})
	}
}

// requireListed ends the test unless the --file-list at path has files.
func (c testCluster) requireListed(path string, files ...clustertest.File) {
	c.T.Helper()
	list, err := os.ReadFile(path)
	if c.Require(err); slices.ContainsFunc(files, func(file clustertest.File) bool { return !strings.Contains(string(list), file.Hash) }) {
		c.T.Fatalf("the file list is %q; expected all %d recovered files", list, len(files))
	}
}
