//go:build unix

package upgrade

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/httpfetch"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// These tests need -old-executable.

const refusalText = "runs a later release"

// startPreparedCluster runs the earlier release after the procedure's first step. A quarter of the peers stay outdated, or
// half if they remain full members.
func startPreparedCluster(t *testing.T) (c testCluster, oldVersion uint32) {
	c = startOldCluster(t, "--base-port=0", "--coordinators=3", "--gateways=3", "--peers=16")
	oldVersion = c.readProgramVersion("coordinator-0")
	upgradedCount := 12
	if oldVersion >= wire.CatalogVersion3 {
		upgradedCount = 8
	}
	c.upgradeNodes(c.listPeers()[:upgradedCount]...)
	c.waitForService()
	c.WaitUntil(func() error { return c.API.CreateBucket(t.Context(), upgradeBucket) })
	return c, oldVersion
}

func (c testCluster) readProgramVersion(name string) uint32 {
	return mustSucceed(wire.ReadProgramVersion(c.T.Context(), c.GetPool().Get(c.getAddress(name))))(c.T)
}

// isCompatible reports whether a node's program works beside this release's servers, so that the upgrade can roll.
func (c testCluster) isCompatible(name string) bool {
	return c.readProgramVersion(name) >= wire.MinCatalogVersion
}

// skipIfCompatible precedes any upgrade of a server.
func (c testCluster) skipIfCompatible() {
	if c.isCompatible("coordinator-0") {
		c.T.Skip("this release has log stores and works beside the current one, so nothing refuses it")
	}
}

// markAsTrial lets the peers of this one computer count as several churn groups, as the earlier release did.
func (c testCluster) markAsTrial() {
	c.WaitUntil(func() error {
		_, err := wire.UpdateDirectory.Call(c.T.Context(), c.Client().GetLeader(wire.RootGroup), &wire.UpdateDirectoryRequest{SetTrial: new(true)})
		return err
	})
}

// measurePause repeats request at each gateway. The returned function stops that, and logs the longest time without a success.
func (c testCluster) measurePause(label string, request func(context.Context, *client.Client) error) (stop func()) {
	ctx, cancel := context.WithCancel(c.T.Context())
	var workers sync.WaitGroup
	var mutex sync.Mutex
	lastSuccess, longestPause := time.Now(), time.Duration(0)
	for _, url := range c.Manifest().Gateways {
		gateway := c.Connect(url)
		workers.Go(func() {
			for syncutil.Sleep(ctx, 50*time.Millisecond) {
				if request(ctx, gateway) == nil {
					mutex.Lock()
					lastSuccess, longestPause = time.Now(), max(longestPause, time.Since(lastSuccess))
					mutex.Unlock()
				}
			}
		})
	}
	return func() {
		cancel()
		workers.Wait()
		c.T.Logf("longest pause of %s: %.2f s", label, max(longestPause, time.Since(lastSuccess)).Seconds())
	}
}

func TestOldReleaseUpgradesUnderLoad(t *testing.T) {
	for name, upgradeServers := range map[string]func(testCluster, *upgradeLoad){
		// This is the procedure of docs/upgrades.md.
		"Procedure": func(c testCluster, load *upgradeLoad) {
			c.upgradeNodes(append(c.listCoordinators(), "gateway-0")...)
			c.markAsTrial()
			c.waitForGateways("gateway-0")
			c.upgradeRemainingGateways(load)
		},
		"CoordinatorsOneByOne": func(c testCluster, load *upgradeLoad) {
			c.upgradeNodes("coordinator-0")
			load.waitForRounds()
			c.upgradeNodes("coordinator-1")
			if c.isCompatible("coordinator-2") {
				load.waitForRounds()
				c.waitForService()
			} else {
				c.waitForProblem("every coordinator must run this release", c.getAddress("coordinator-2"))
			}
			c.upgradeNodes("coordinator-2", "gateway-0")
			c.markAsTrial()
			c.upgradeRemainingGateways(load)
		},
		"GatewaysFirst": func(c testCluster, load *upgradeLoad) {
			c.upgradeNodes("gateway-0")
			load.waitForRounds()
			c.upgradeNodes("gateway-1", "gateway-2")
			if c.isCompatible("coordinator-0") {
				load.waitForRounds()
				c.waitForService()
			} else {
				c.waitForLog("runs an earlier release", "gateway-2")
			}
			c.upgradeNodes(c.listCoordinators()...)
			c.markAsTrial()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := startPreparedCluster(t)
			load, file := startUpgradeLoad(c), c.Upload(clustertest.MakeContent(1000))
			load.waitForRounds()
			stopReads := c.measurePause("reads by hash", func(ctx context.Context, gateway *client.Client) error {
				_, err := gateway.Get(ctx, file.Hash, io.Discard)
				return err
			})
			stopUploads := c.measurePause("uploads", func(ctx context.Context, gateway *client.Client) error {
				_, err := gateway.PutBytes(ctx, clustertest.MakeContent(100))
				return err
			})
			upgradeServers(c, load)
			c.waitForService()
			load.waitForRounds()
			stopReads()
			stopUploads()
			load.stopWorkers()
			load.checkFinalState()
			c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "fsck", "--verify", "--names")
			c.requireOldClientWorks()
		})
	}
}

func (c testCluster) upgradeRemainingGateways(load *upgradeLoad) {
	for _, name := range c.listGateways()[1:] {
		load.waitForRounds()
		c.upgradeNodes(name)
		c.waitForGateways(name)
	}
}

func (c testCluster) requireOldClientWorks() {
	content, input, output := clustertest.MakeContent(300_000), filepath.Join(c.T.TempDir(), "photo"), filepath.Join(c.T.TempDir(), "photo")
	c.Require(os.WriteFile(input, content, 0o600))
	for _, arguments := range [][]string{{"put", input, upgradeBucket + "/old-client"}, {"get", upgradeBucket + "/old-client", output}} {
		command := exec.CommandContext(c.T.Context(), *oldExecutable, arguments...)
		command.Env = append(os.Environ(), "HOLDFAST_CLUSTER="+c.GetManifestPath())
		if log, err := command.CombinedOutput(); err != nil {
			c.T.Fatalf("the earlier holdfast %q: %v: %s", arguments, err, log)
		}
	}
	if !bytes.Equal(mustSucceed(os.ReadFile(output))(c.T), content) {
		c.T.Fatal("the earlier holdfast get wrote wrong bytes")
	}
}

func TestOldReleaseIsRefused(t *testing.T) {
	c, _ := startPreparedCluster(t)
	c.skipIfCompatible()
	kept, deleted, backup := c.Upload(clustertest.MakeContent(100)), c.Upload(clustertest.MakeContent(100)), filepath.Join(t.TempDir(), backupName)
	mustSucceed(c.runOldCommand("backup", backup))(t)
	c.upgradeNodes(append(c.listCoordinators(), "gateway-0", "gateway-1")...)
	c.waitForGateways("gateway-0", "gateway-1")

	// The remaining gateway is like one that is cut off.
	current, outdated := c.Connect(c.Manifest().Gateways[0]), c.Connect(c.Manifest().Gateways[2])
	mustSucceed(outdated.Get(t.Context(), kept.Hash, io.Discard))(t)
	if _, err := outdated.PutBytes(t.Context(), clustertest.MakeContent(100)); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("an upload through the outdated gateway returned %v; expected %v", err, client.ErrUnavailable)
	}
	if err := current.Delete(t.Context(), deleted.Hash); !errors.Is(err, client.ErrDeletePending) {
		t.Errorf("a delete beside the outdated gateway returned %v; expected %v", err, client.ErrDeletePending)
	}
	for _, arguments := range [][]string{{"recover"}, {"fsck"}, {"restore", backup, "--wait=2s"}, {"gateways", "remove", c.getAddress("gateway-2")}, {"credentials", "create", "refused"}} {
		if _, err := c.runOldCommand(append(arguments, "--timeout=2s")...); !strings.Contains(fmt.Sprint(err), refusalText) {
			t.Errorf("the earlier holdfast %q returned %v; expected a refusal", arguments, err)
		}
	}

	for name, expected := range map[string]string{"coordinator-0": "format version is [2]", "gateway-0": "requires-a-later-holdfast-release"} {
		c.restartNodes(*oldExecutable, name)
		c.waitForLog(expected, name)
		// StartNode fails until the earlier program has exited.
		program := c.GetNode(name).Command[0]
		c.Require(errors.Join(os.Remove(program), os.Symlink(clustertest.Executable, program)))
		c.WaitUntil(func() error { return c.StartNode(name) })
	}
	c.upgradeNodes("gateway-2")
	c.waitForService()
	c.requireFiles(kept)
	c.requireContent("/v1/files/"+deleted.Hash, nil)
}

// The gateways keep running, so only their requests show that the disks are old.
func TestOldReleaseGatewaysHaltUpgradeOfOldDisks(t *testing.T) {
	c, oldVersion := startPreparedCluster(t)
	c.skipIfCompatible()
	if oldVersion < wire.CatalogVersion3 {
		t.Skip("the gateways of this release keep no positions")
	}
	c.ApplyToNodes(c.StopNode, c.listCoordinators()...)
	restoreDisks := c.CopyDisks(c.listCoordinators()...)
	c.ApplyToNodes(c.StartNode, c.listCoordinators()...)
	c.Upload(clustertest.MakeContent(100))
	restoreDisks()
	c.upgradeNodes(c.listCoordinators()...)
	c.waitForProblem(client.LogHalted, "has seen changes")
}

// The earlier coordinators elect leaders on their former disks, but reach no gateway.
func TestOldReleaseOnEarlierDisksLosesNothing(t *testing.T) {
	c, _ := startPreparedCluster(t)
	c.skipIfCompatible()
	c.ApplyToNodes(c.StopNode, c.listCoordinators()...)
	restoreDisks := c.CopyDisks(c.listCoordinators()...)
	c.upgradeNodes(c.ListServers()...)
	c.markAsTrial()
	c.waitForService()
	name, content, file := client.Name{Bucket: upgradeBucket, Key: "later"}, clustertest.MakeContent(100), c.Upload(clustertest.MakeContent(100))
	c.putObject(name, content)

	restoreDisks()
	c.restartNodes(*oldExecutable, c.listCoordinators()...)
	c.WaitUntil(func() error {
		_, err := wire.UpdateDirectory.Call(t.Context(), c.Client().GetLeader(wire.RootGroup), &wire.UpdateDirectoryRequest{})
		return err
	})
	c.requireFiles(file)
	if _, err := c.API.PutBytes(t.Context(), clustertest.MakeContent(100)); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("an upload returned %v; expected %v", err, client.ErrUnavailable)
	}

	c.upgradeNodes(c.listCoordinators()...)
	c.waitForProblem(client.LogHalted)
	c.DestroyNodes(c.listCoordinators()...)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", "--log-stores", c.getAddress("gateway-0"))
	c.requireContent(getObjectPath(name), content)
	c.waitForService()
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "fsck", "--verify", "--names")
}

// No program of this release takes part in the read: the gateway and the holder that missed the delete are both of the earlier one.
func TestOldReleaseGatewayOnEarlierDiskServesNoDeletedFile(t *testing.T) {
	c := startOldCluster(t, "--base-port=0", "--coordinators=1", "--gateways=2", "--peers=12")
	c.skipIfCompatible()
	file := c.Upload(clustertest.MakeContent(100))
	holders := c.WaitForHolders(file, "online", int(wire.NewDefaultSettings().Target))
	c.ApplyToNodes(c.StopNode, append(holders, "gateway-1")...)
	restoreDisk := c.CopyDisks("gateway-1")
	c.upgradeNodes(c.ListServers()...)
	c.waitForGateways(c.listGateways()...)
	c.WaitUntil(func() error {
		if err := c.API.Delete(t.Context(), file.Hash); !errors.Is(err, client.ErrNotFound) {
			return err
		}
		return nil
	})

	c.ApplyToNodes(c.StopNode, c.ListServers()...)
	restoreDisk()
	// With a credential, the second and third releases would first need a confirmation.
	publicGateway := filepath.Join(t.TempDir(), "public-gateway")
	c.Require(os.WriteFile(publicGateway, fmt.Appendf(nil, "#!/bin/sh\nexec '%s' \"$@\" --public-read\n", *oldExecutable), 0o700))
	c.restartNodes(publicGateway, "gateway-1")
	c.restartNodes(*oldExecutable, holders...)
	var symptom error
	if clustertest.Poll(clustertest.WaitTimeout, func() error {
		_, err := httpfetch.FetchBody(t.Context(), c.Manifest().Gateways[1]+"/v1/files/"+file.Hash)
		return err
	}) == nil {
		symptom = errors.New("the deleted file was served")
	}
	testutil.ExpectFailure(t, "a gateway of an earlier release serves deleted files from a directory from before the upgrade", symptom)
}
