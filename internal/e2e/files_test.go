//go:build unix

package e2e

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestFilesSurviveRestart(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.GatewayCount, options.CoordinatorCount = 3, 3 })
	var files []clustertest.File
	for _, size := range []int{0, 1, 65535, 65536, 65537, 1 << 20, 1<<20 + 1, 40 << 20} {
		files = append(files, cluster.UploadOnce(clustertest.MakeContent(size)))
	}
	cluster.Stop()
	cluster.Open()
	for _, file := range files {
		cluster.Require(cluster.CheckRead(file))
		if size := int64(len(file.Content)); size > 2 {
			var body bytes.Buffer
			_, err := cluster.API.GetRange(t.Context(), file.Hash, size/3, size/2, &body)
			if err != nil || !bytes.Equal(body.Bytes(), file.Content[size/3:size/3+size/2]) {
				t.Fatalf("range of the %d-byte file has wrong bytes (%v)", size, err)
			}
		}
	}
	if status := cluster.GetStatus(); status.FileCount != int64(len(files)) || status.RepairBytesTotal != 0 {
		t.Fatalf("status is %+v, expected %d files and no repair", status, len(files))
	}
}

func TestConcurrentEqualUploadsEndAsOneFile(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.GatewayCount = 2 })
	content := clustertest.MakeContent(300_000)
	var group errgroup.Group
	for range 16 {
		group.Go(func() error {
			_, err := cluster.API.PutBytes(t.Context(), content)
			return err
		})
	}
	cluster.Require(group.Wait())
	file := cluster.UploadOnce(content)
	cluster.WaitForHolders(file, "online", 8)
	cluster.WaitForDiskCopies(file, 8)
	if status := cluster.GetStatus(); status.FileCount != 1 || status.StoredBytes != int64(len(content)) {
		t.Fatalf("status is %+v, expected one file of %d bytes", status, len(content))
	}
}

func TestUploadIsRefusedWithoutThreeGroups(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(3) })
	known := cluster.UploadOnce(clustertest.MakeContent(1000))
	cluster.ApplyToNodes(cluster.KillNode, "peer-0")
	cluster.WaitForPeersOnline(2)
	fresh := clustertest.MakeContent(1000)
	for _, content := range [][]byte{fresh, known.Content} {
		_, err := cluster.API.PutBytes(t.Context(), content)
		if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "group") {
			t.Fatalf("upload with two groups returned %v, expected a refusal that names churn groups", err)
		}
	}
	cluster.Require(cluster.CheckRead(known))
	cluster.ApplyToNodes(cluster.StartNode, "peer-0")
	cluster.WaitForPeersOnline(3)
	cluster.Require(cluster.CheckRead(cluster.UploadOnce(fresh)))
}

func TestUploadReplacesPausedHolder(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.Settings.Target, options.Settings.ShardCount = 3, 1 })
	_, holders := cluster.UploadWithoutSpares(clustertest.MakeContent(1000))
	cluster.ApplyToNodes(cluster.PauseNode, holders[0])
	file := cluster.UploadOnce(clustertest.MakeContent(1000))
	if copies := cluster.ListDiskCopies(file); len(copies) < 3 {
		t.Fatalf("an acknowledged file is on the disks of %v", copies)
	}
}

func TestDeleteReachesCachesAndOfflineHolders(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.GatewayCount, options.GatewayCacheBytes = 2, 64<<20 })
	file, holders := cluster.UploadWithoutSpares(clustertest.MakeContent(200_000))
	other, offline := cluster.UploadOnce(clustertest.MakeContent(1000)), holders[0]
	cluster.ApplyToNodes(cluster.KillNode, offline)
	for range 4 {
		cluster.Require(cluster.CheckRead(file))
	}
	cluster.Require(cluster.API.Delete(t.Context(), file.Hash))
	for range 4 {
		if err := cluster.CheckRead(file); !errors.Is(err, client.ErrNotFound) {
			t.Fatalf("read after delete returned %v", err)
		}
	}
	cluster.WaitForDiskCopies(file, 1)

	// The old generation's removal, which the offline holder has yet to receive, must not touch the new one.
	cluster.UploadOnce(file.Content)
	cluster.ApplyToNodes(cluster.StartNode, offline)
	cluster.WaitForHolders(file, "online", 8)
	cluster.WaitForDiskCopies(file, 8)
	cluster.Require(cluster.CheckRead(file))
	cluster.Require(cluster.API.Delete(t.Context(), file.Hash))
	cluster.WaitForDiskCopies(file, 0)
	cluster.Require(cluster.CheckRead(other))
}

func TestReadsContinueWithoutCoordinators(t *testing.T) {
	// The second gateway keeps running, and confirms the directory of the first after its restart.
	cluster := startCluster(t, func(options *localcluster.Options) { options.CoordinatorCount, options.GatewayCount = 3, 2 })
	cluster.API = cluster.Connect(cluster.Manifest().Gateways[0])
	file := cluster.UploadOnce(clustertest.MakeContent(100_000))
	coordinators := cluster.ListNodes(localcluster.RoleCoordinator)
	for _, name := range coordinators {
		cluster.ApplyToNodes(cluster.KillNode, name)
		cluster.Require(cluster.CheckRead(file))
	}
	if _, err := cluster.API.Stat(t.Context(), strings.Repeat("0", 64)); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("an unknown file without coordinators returned %v, expected unavailable", err)
	}
	cluster.ApplyToNodes(cluster.KillNode, "gateway-0")
	cluster.ApplyToNodes(cluster.StartNode, "gateway-0")
	cluster.WaitUntil(func() error { return cluster.CheckRead(file) })
	cluster.ApplyToNodes(cluster.StartNode, coordinators...)
	cluster.WaitForPeersOnline(12)
	cluster.Require(cluster.CheckRead(cluster.UploadOnce(clustertest.MakeContent(1000))))
	if status := cluster.GetStatus(); status.RepairBytesTotal != 0 {
		t.Fatalf("the outage caused %d bytes of repair", status.RepairBytesTotal)
	}
}
