//go:build linux

package volunteers

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"aead.dev/minisign"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/peer"
	"github.com/selwyn-commons/holdfast/internal/protocol/compat"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func getPeerStatus(c *clustertest.Cluster, name string) peer.Status {
	c.T.Helper()
	status, err := peer.Control(c.T.Context(), c.GetNode(name).DataDirectory, peer.Change{})
	c.Require(err)
	return status
}

// startReleasedPeers starts a cluster whose peers each have their own file of release v1.0.0.
func startReleasedPeers(t *testing.T, peerCount int) (*clustertest.Cluster, *publisher) {
	p := newPublisher(t, nativePlatform)
	return clustertest.Start(t, func(options *localcluster.Options) {
		program := p.unpackRelease(p.copyRelease("v1.0.0"), "v1.0.0")
		options.Peers, options.GatewayCount, options.Settings.Target = localcluster.GeneratePeers(peerCount), 2, 3
		options.EditNode = func(node *localcluster.Node) {
			if node.Role == localcluster.RolePeer {
				node.Command[0] = filepath.Join(t.TempDir(), "holdfast")
				if err := os.Link(program, node.Command[0]); err != nil {
					t.Error(err)
				}
			}
		}
	}), p
}

func TestPeerReturnsToPreviousProgramThroughoutTrial(t *testing.T) {
	c, p := startReleasedPeers(t, 3)
	names := c.ListNodes(localcluster.RolePeer)
	for _, name := range names[1:] {
		c.RequireCommand(cliutil.ExitSuccess, "peer", "set", "--data-directory", c.GetNode(name).DataDirectory, "--updates=false")
	}
	node, file := c.GetNode(names[0]), c.Upload(clustertest.MakeContent(1000))
	programDirectory := filepath.Dir(node.Command[0])
	waitForProgram := func(version string, isOnTrial bool) {
		t.Helper()
		c.WaitUntil(func() error {
			status, err := peer.Control(t.Context(), node.DataDirectory, peer.Change{})
			if err == nil && (status.Version != version || status.IsOnTrial != isOnTrial || len(status.ConnectedGateways) == 0) {
				return fmt.Errorf("the status is %+v; expected a connected %s with IsOnTrial %v", status, version, isOnTrial)
			}
			return err
		})
	}
	restartPeer := func() { c.Require(errors.Join(c.StopNode(node.Name), c.StartNode(node.Name))) }

	// No build may delay the test while a trial runs.
	releases := []string{p.copyRelease("v1.1.0"), p.copyRelease("v1.2.0"), p.copyRelease("v1.3.0")}

	// A trial continues after a restart, which needs no offer. Opting out ends it.
	p.publishRelease(c, cliutil.ExitSuccess, releases[0], longSoakTime)
	waitForProgram("v1.1.0", true)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "updates", "pause")
	restartPeer()
	waitForProgram("v1.1.0", true)
	c.RequireCommand(cliutil.ExitSuccess, "peer", "set", "--data-directory", node.DataDirectory, "--updates=false")
	waitForProgram("v1.0.0", false)
	c.RequireCommand(cliutil.ExitSuccess, "peer", "set", "--data-directory", node.DataDirectory, "--updates=true")
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "updates", "resume")
	waitForProgram("v1.1.0", true)

	// A later release replaces the one on trial, and crashes after it has served.
	p.publishRelease(c, cliutil.ExitSuccess, releases[1], longSoakTime)
	waitForProgram("v1.2.0", true)
	killProcesses(c, filepath.Join(programDirectory, ".holdfast-update-"+getPeerStatus(c, node.Name).PeerID))
	waitForProgram("v1.0.0", false)
	waitForRollout(c, `"state":"stopped"`, "signal: killed")

	// The next one fails only at a later start.
	p.publishRelease(c, cliutil.ExitSuccess, releases[2], longSoakTime)
	waitForProgram("v1.3.0", true)
	setFatalArgument(t, programDirectory, "peer")
	restartPeer()
	waitForProgram("v1.0.0", false)
	waitForRollout(c, `"state":"stopped"`, "exit status 3", `{"v1.0.0":3}`)
	c.ApplyToNodes(c.KillNode, names[1:]...)
	c.WaitUntil(func() error { return c.CheckRead(file) })
}

func TestRolloutStopsAtBadReleaseAndCompletesWithGoodOne(t *testing.T) {
	c, p := startReleasedPeers(t, 4)
	setFault := func(fatalArgument string) {
		for _, name := range c.ListNodes(localcluster.RolePeer) {
			setFatalArgument(t, filepath.Dir(c.GetNode(name).Command[0]), fatalArgument)
		}
	}
	setFault("--" + peer.TrialFlag)
	file, names := c.Upload(clustertest.MakeContent(100_000)), c.ListNodes(localcluster.RolePeer)
	c.RequireCommand(cliutil.ExitSuccess, "peer", "set", "--data-directory", c.GetNode(names[0]).DataDirectory, "--updates=false")
	c.RequireCommand(cliutil.ExitSuccess, "peer", "set", "--data-directory", c.GetNode(names[1]).DataDirectory, "--quota", "123MB")

	// Whoever has the cluster file can publish a release with another key, but no peer installs it.
	bad, forger := p.copyRelease("v1.2.0"), newPublisher(t, nativePlatform)
	forger.publicKey, forger.privateKey, _ = minisign.GenerateKey(nil)
	forger.signRelease(bad)
	p.publishRelease(c, cliutil.ExitDenied, bad, shortSoakTime)
	forger.publishRelease(c, cliutil.ExitSuccess, bad, shortSoakTime)
	waitForRollout(c, `"declined":3`, "is not signed by any of the keys")

	p.signRelease(bad)
	p.publishRelease(c, cliutil.ExitSuccess, bad, shortSoakTime)
	waitForRollout(c, `"state":"stopped"`, `"failed":1`, `"waived":0`, "exit status 3", `{"v1.0.0":4}`)
	good := p.copyRelease("v1.3.0")
	waitForRollout(c, `"state":"stopped"`, `"failed":1`, `"soaking":0`)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "updates", "resume")
	waitForRollout(c, `"state":"stopped"`, `"failed":1`, `"waived":1`, `{"v1.0.0":4}`)

	setFault("")
	p.publishRelease(c, cliutil.ExitSuccess, good, shortSoakTime)
	p.publishRelease(c, cliutil.ExitConflict, bad, shortSoakTime)
	waitForRollout(c, `"state":"complete"`, `"healthy":3`, `{"v1.0.0":1,"v1.3.0":3}`)
	c.WaitUntil(func() error { return c.CheckRead(file) })
	if status := getPeerStatus(c, names[0]); status.Version != "v1.0.0" {
		t.Errorf("the peer that opted out has version %s", status.Version)
	}
	c.WaitUntil(func() error {
		if status := getPeerStatus(c, names[1]); status.Version != "v1.3.0" || status.IsOnTrial || status.QuotaBytes != 123e6 {
			return fmt.Errorf("the status is %+v; expected an installed v1.3.0 with the earlier quota", status)
		}
		return nil
	})
	if entries, err := os.ReadDir(filepath.Dir(c.GetNode(names[1]).Command[0])); len(entries) != 3 {
		t.Errorf("the program's directory has %v, %v; expected the program, its predecessor and the test's file", entries, err)
	}
}

func TestShardsKeepAndAuditHoldersForUpdate(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target, options.Settings.ShardCount = localcluster.GeneratePeers(3), 3, 1
	})
	file, names := c.Upload(clustertest.MakeContent(1000)), c.ListNodes(localcluster.RolePeer)
	var ids []uint64
	for _, name := range names {
		id, err := strconv.ParseUint(getPeerStatus(c, name).PeerID, 16, 64)
		c.Require(err)
		ids = append(ids, id)
	}
	clusterFile, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
	c.Require(err)
	pool := compat.NewPool(identity.NewAuthority(clusterFile.Key))
	defer pool.Close()
	client := clusterclient.New(clusterclient.Options{Pool: pool, CoordinatorAddresses: clusterFile.CoordinatorAddresses, Logger: slog.New(slog.DiscardHandler)})
	defer client.Close()
	expectKept := func(candidates, unproven, expected []uint64) {
		t.Helper()
		c.WaitUntil(func() error {
			response, err := wire.SelectKeptPeers.Call(t.Context(), client.GetLeader(wire.GetShardGroup(0)), &wire.KeptPeersRequest{CandidatePeerIds: candidates, UnprovenPeerIds: unproven})
			if err == nil && !slices.Equal(response.PeerIds, expected) {
				return fmt.Errorf("of candidates %x beside unproven %x, the shard keeps %x; expected %x", candidates, unproven, response.PeerIds, expected)
			}
			return err
		})
	}
	c.WaitForHolders(file, "online", 3)
	expectKept(ids, nil, ids[2:])
	expectKept(ids[:2], nil, nil)
	expectKept(ids[:2], ids[2:], ids[1:2])
	c.Require(c.KillNode(names[2]))
	expectKept(ids[:2], nil, ids[1:2])
	expectKept(ids[:1], ids[1:2], ids[:1])

	// The second peer's pack is overwritten, and the last ID is that of no holder.
	packPaths, err := filepath.Glob(filepath.Join(c.GetNode(names[1]).DataDirectory, "packs", "*.pack"))
	c.Require(err)
	for _, path := range packPaths {
		data, err := os.ReadFile(path)
		c.Require(errors.Join(err, os.WriteFile(path, make([]byte, len(data)), 0o600)))
	}
	response, err := wire.AuditPeers.Call(t.Context(), client.GetLeader(wire.GetShardGroup(0)), &wire.AuditPeersRequest{PeerIds: []uint64{ids[0], ids[1], 1}})
	c.Require(err)
	// A random audit may have found the damage first, and removed that copy from the record.
	damagedResult, isHolder := response.Results[ids[1]]
	if delete(response.Results, ids[1]); len(response.Results) != 1 || response.Results[ids[0]] != wire.AuditResult_AUDIT_RESULT_PASSED ||
		isHolder && damagedResult != wire.AuditResult_AUDIT_RESULT_FAILED {
		t.Errorf("the damaged peer has the result %v, and the others %v; expected a failure, and one pass", damagedResult, response.Results)
	}
}

// A server may share the file of holdfast with a peer, and a volunteer's holdfast-peer must stay small.
func TestUpdateKeepsEachKindOfProgram(t *testing.T) {
	c, p := startReleasedPeers(t, 3)
	names := c.ListNodes(localcluster.RolePeer)
	mainProgram, peerProgram := c.GetNode(names[0]).Command[0], c.GetNode(names[1]).Command[0]
	c.Require(c.StopNode(names[1]))
	c.Require(os.Rename(p.unpackRelease(p.copyRelease("v1.0.0"), "v1.0.0")+"-peer", peerProgram))
	c.Require(c.StartNode(names[1]))
	p.publishRelease(c, cliutil.ExitSuccess, p.copyRelease("v1.1.0"), shortSoakTime)
	for _, name := range names[:2] {
		c.WaitUntil(func() error {
			status, err := peer.Control(t.Context(), c.GetNode(name).DataDirectory, peer.Change{})
			if err == nil && (status.Version != "v1.1.0" || status.IsOnTrial) {
				return fmt.Errorf("the status is %+v; expected an installed v1.1.0", status)
			}
			return err
		})
	}
	requireProgramPackage(t, mainProgram, "cmd/holdfast")
	requireProgramPackage(t, peerProgram, "cmd/holdfast-peer")
}
