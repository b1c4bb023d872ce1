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
)

func TestFilesSurviveRestart(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.GatewayCount, options.CoordinatorCount = 3, 3 })
	var files []testFile
	for _, size := range []int{0, 1, 65535, 65536, 65537, 1 << 20, 1<<20 + 1, 40 << 20} {
		files = append(files, cluster.upload(makeContent(size)))
	}
	cluster.Stop()
	cluster.open()
	for _, file := range files {
		cluster.require(cluster.checkRead(file))
		if size := int64(len(file.content)); size > 2 {
			var body bytes.Buffer
			_, err := cluster.client.GetRange(t.Context(), file.hash, size/3, size/2, &body)
			if err != nil || !bytes.Equal(body.Bytes(), file.content[size/3:size/3+size/2]) {
				t.Fatalf("range of the %d-byte file has wrong bytes (%v)", size, err)
			}
		}
	}
	if status := cluster.getStatus(); status.FileCount != int64(len(files)) || status.RepairBytesTotal != 0 {
		t.Fatalf("status is %+v, expected %d files and no repair", status, len(files))
	}
}

func TestConcurrentEqualUploadsEndAsOneFile(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.GatewayCount = 2 })
	content := makeContent(300_000)
	var group errgroup.Group
	for range 16 {
		group.Go(func() error {
			_, err := cluster.client.PutBytes(t.Context(), content)
			return err
		})
	}
	cluster.require(group.Wait())
	file := cluster.upload(content)
	cluster.waitForHolders(file, "online", 8)
	cluster.waitForDiskCopies(file, 8)
	if status := cluster.getStatus(); status.FileCount != 1 || status.StoredBytes != int64(len(content)) {
		t.Fatalf("status is %+v, expected one file of %d bytes", status, len(content))
	}
}

func TestUploadIsRefusedWithoutThreeGroups(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(3) })
	known := cluster.upload(makeContent(1000))
	cluster.forNodes(cluster.KillNode, "peer-0")
	cluster.waitForPeersOnline(2)
	fresh := makeContent(1000)
	for _, content := range [][]byte{fresh, known.content} {
		_, err := cluster.client.PutBytes(t.Context(), content)
		if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "group") {
			t.Fatalf("upload with two groups returned %v, expected a refusal that names churn groups", err)
		}
	}
	cluster.require(cluster.checkRead(known))
	cluster.forNodes(cluster.StartNode, "peer-0")
	cluster.waitForPeersOnline(3)
	cluster.require(cluster.checkRead(cluster.upload(fresh)))
}

func TestUploadReplacesPausedHolder(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.Settings.Target, options.Settings.ShardCount = 3, 1 })
	holders := cluster.waitForHolders(cluster.upload(makeContent(1000)), "online", 3)
	cluster.forNodes(cluster.PauseNode, holders[0])
	file := cluster.upload(makeContent(1000))
	if copies := cluster.listDiskCopies(file); len(copies) < 3 {
		t.Fatalf("an acknowledged file is on the disks of %v", copies)
	}
}

func TestDeleteReachesCachesAndOfflineHolders(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.GatewayCount, options.GatewayCacheBytes = 2, 64<<20 })
	file, other := cluster.upload(makeContent(200_000)), cluster.upload(makeContent(1000))
	offline := cluster.waitForHolders(file, "online", 8)[0]
	cluster.forNodes(cluster.KillNode, offline)
	for range 4 {
		cluster.require(cluster.checkRead(file))
	}
	cluster.require(cluster.client.Delete(t.Context(), file.hash))
	for range 4 {
		if err := cluster.checkRead(file); !errors.Is(err, client.ErrNotFound) {
			t.Fatalf("read after delete returned %v", err)
		}
	}
	cluster.waitForDiskCopies(file, 1)

	// The old generation's removal, which the offline holder has yet to receive, must not touch the new one.
	cluster.upload(file.content)
	cluster.forNodes(cluster.StartNode, offline)
	cluster.waitForHolders(file, "online", 8)
	cluster.waitForDiskCopies(file, 8)
	cluster.require(cluster.checkRead(file))
	cluster.require(cluster.client.Delete(t.Context(), file.hash))
	cluster.waitForDiskCopies(file, 0)
	cluster.require(cluster.checkRead(other))
}

func TestReadsContinueWithoutCoordinators(t *testing.T) {
	// The second gateway keeps running, and confirms the directory of the first after its restart.
	cluster := startCluster(t, func(options *localcluster.Options) { options.CoordinatorCount, options.GatewayCount = 3, 2 })
	cluster.client = cluster.connect(cluster.Manifest().Gateways[0])
	file := cluster.upload(makeContent(100_000))
	coordinators := cluster.listNodes(localcluster.RoleCoordinator)
	for _, name := range coordinators {
		cluster.forNodes(cluster.KillNode, name)
		cluster.require(cluster.checkRead(file))
	}
	if _, err := cluster.client.Stat(t.Context(), strings.Repeat("0", 64)); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("an unknown file without coordinators returned %v, expected unavailable", err)
	}
	cluster.forNodes(cluster.KillNode, "gateway-0")
	cluster.forNodes(cluster.StartNode, "gateway-0")
	cluster.waitUntil(func() error { return cluster.checkRead(file) })
	cluster.forNodes(cluster.StartNode, coordinators...)
	cluster.waitForPeersOnline(12)
	cluster.require(cluster.checkRead(cluster.upload(makeContent(1000))))
	if status := cluster.getStatus(); status.RepairBytesTotal != 0 {
		t.Fatalf("the outage caused %d bytes of repair", status.RepairBytesTotal)
	}
}
