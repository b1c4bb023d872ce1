//go:build unix

package recovery

import (
	"context"
	"fmt"
	"net/http"
	"strings"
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
