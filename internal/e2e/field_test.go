//go:build unix

package e2e

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// startFloorCluster starts a cluster in which a file has floor copies, so that each copy that stops counting is repaired.
func startFloorCluster(t *testing.T, departureTimeout time.Duration) *testCluster {
	t.Helper()
	return startCluster(t, func(options *localcluster.Options) {
		options.Peers = localcluster.GeneratePeers(6)
		options.Settings.ShardCount, options.Settings.Target, options.Settings.DepartureTimeoutMs = 1, 3, departureTimeout.Milliseconds()
	})
}

func TestServerOutageStartsNoRepair(t *testing.T) {
	cluster := startFloorCluster(t, observationTime/2)
	file := cluster.UploadOnce(clustertest.MakeContent(100_000))
	cluster.WaitForHolders(file, "online", 3)
	for _, role := range []string{localcluster.RoleGateway, localcluster.RoleCoordinator} {
		cluster.ApplyToNodes(cluster.KillNode, cluster.ListNodes(role)...)
		time.Sleep(observationTime)
		cluster.ApplyToNodes(cluster.StartNode, cluster.ListNodes(role)...)
		cluster.WaitForPeersOnline(6)
		time.Sleep(observationTime / 2)
		cluster.Require(cluster.CheckRead(file))
		if status, copies := cluster.GetStatus(), cluster.ListDiskCopies(file); status.RepairBytesTotal != 0 || len(copies) != 3 {
			t.Fatalf("after the outage of the %s, copies are on %v and status is %+v", role, copies, status)
		}
	}
}

func TestRevokedPeerIsDisconnectedAndReplaced(t *testing.T) {
	cluster := startFloorCluster(t, time.Hour)
	file := cluster.UploadOnce(clustertest.MakeContent(100_000))
	revoked := cluster.WaitForHolders(file, "online", 3)[0]
	_, err := wire.UpdateDirectory.Call(t.Context(), cluster.Client().GetLeader(wire.RootGroup),
		&wire.UpdateDirectoryRequest{RevokePeerId: cluster.GetPeerID(revoked)})
	cluster.Require(err)
	cluster.WaitForPeersOnline(5)
	if online := cluster.WaitForHolders(file, "online", 3); slices.Contains(online, revoked) {
		t.Fatalf("online holders are %v; %s was revoked", online, revoked)
	}
	cluster.Require(cluster.CheckRead(file))
}

// damageLargestFile overwrites bytes in the middle of the largest file in a peer's data directory, which is a pack.
func (c *testCluster) damageLargestFile(name string) error {
	var largestPath string
	var largestSize int64
	c.Require(filepath.Walk(c.GetNode(name).DataDirectory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Size() > largestSize {
			largestPath, largestSize = path, info.Size()
		}
		return nil
	}))
	file, err := os.OpenFile(largestPath, os.O_WRONLY, 0)
	c.Require(err)
	defer file.Close()
	_, err = file.WriteAt(bytes.Repeat([]byte{0xa5}, 16), largestSize/2)
	return err
}

func TestBitRotIsFoundWithoutReadsAndRepaired(t *testing.T) {
	cluster := startFloorCluster(t, time.Hour)
	file := cluster.UploadOnce(clustertest.MakeContent(500_000))
	cluster.ApplyToNodes(cluster.damageLargestFile, cluster.WaitForHolders(file, "online", 3)[0])
	cluster.WaitUntil(func() error {
		if status := cluster.GetStatus(); status.RepairBytesTotal == 0 {
			return fmt.Errorf("nothing was repaired: %+v", status)
		}
		return nil
	})
	cluster.WaitForDiskCopies(file, 3)
	cluster.Require(cluster.CheckRead(file))
}
