//go:build linux

package volunteers

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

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

func TestRolloutStopsAtBadReleaseAndCompletesWithGoodOne(t *testing.T) {
	p := newPublisher(t, nativePlatform)
	var program string
	c := clustertest.Start(t, func(options *localcluster.Options) {
		program = p.unpackRelease(p.buildRelease("v1.0.0"), "v1.0.0")
		options.Peers, options.GatewayCount, options.Settings.Target = localcluster.GeneratePeers(4), 2, 3
		options.EditNode = func(node *localcluster.Node) {
			if node.Role == localcluster.RolePeer {
				node.Command[0] = filepath.Join(t.TempDir(), "holdfast")
				if err := os.Link(program, node.Command[0]); err != nil {
					t.Error(err)
				}
			}
		}
	})
	file, names := c.Upload(clustertest.MakeContent(100_000)), c.ListNodes(localcluster.RolePeer)
	c.RequireCommand(cliutil.ExitSuccess, "peer", "set", "--data-directory", c.GetNode(names[0]).DataDirectory, "--updates=false")
	c.RequireCommand(cliutil.ExitSuccess, "peer", "set", "--data-directory", c.GetNode(names[1]).DataDirectory, "--quota", "123MB")

	// Whoever has the cluster file can publish a release with another key, but no peer installs it.
	bad, forger := p.buildFaultyRelease("v1.1.0", "--"+peer.TrialFlag), newPublisher(t, nativePlatform)
	forger.signRelease(bad)
	p.publishRelease(c, cliutil.ExitDenied, bad)
	forger.publishRelease(c, cliutil.ExitSuccess, bad)
	waitForRollout(c, `"declined":3`, "is not signed by any of the keys")

	p.signRelease(bad)
	p.publishRelease(c, cliutil.ExitSuccess, bad)
	waitForRollout(c, `"state":"stopped"`, `"failed":1`, `"waived":0`, "exit status 3", `{"v1.0.0":4}`)
	good := p.buildRelease("v1.2.0")
	waitForRollout(c, `"state":"stopped"`, `"failed":1`, `"soaking":0`)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "updates", "resume")
	waitForRollout(c, `"state":"stopped"`, `"failed":1`, `"waived":1`, `{"v1.0.0":4}`)

	p.publishRelease(c, cliutil.ExitSuccess, good)
	p.publishRelease(c, cliutil.ExitConflict, bad)
	waitForRollout(c, `"state":"complete"`, `"healthy":3`, `{"v1.0.0":1,"v1.2.0":3}`)
	c.WaitUntil(func() error { return c.CheckRead(file) })
	if status := getPeerStatus(c, names[0]); status.Version != "v1.0.0" {
		t.Errorf("the peer that opted out has version %s", status.Version)
	}
	if status := getPeerStatus(c, names[1]); status.QuotaBytes != 123e6 {
		t.Errorf("the update changed the quota to %d", status.QuotaBytes)
	}
	if entries, err := os.ReadDir(filepath.Dir(c.GetNode(names[1]).Command[0])); len(entries) != 2 {
		t.Errorf("the program's directory has %v, %v; expected the program and its predecessor", entries, err)
	}
}

func TestShardsKeepOneHolderOfEachFileFromUpdate(t *testing.T) {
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
}
