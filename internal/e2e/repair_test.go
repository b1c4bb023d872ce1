//go:build unix

package e2e

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

// observationTime is how long a test watches for something that must not happen.
const observationTime = 2 * time.Second

func TestRepairStartsOnlyBelowFloorAndStopsAtLimit(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(16) })
	file := cluster.upload(makeContent(3 << 20))
	holders := cluster.waitForHolders(file, "online", 8)
	cluster.forNodes(cluster.KillNode, holders[:5]...)
	cluster.waitForHolders(file, "departed", 5)
	time.Sleep(observationTime)
	if status := cluster.getStatus(); status.RepairBytesTotal != 0 || len(cluster.listDiskCopies(file)) != 8 {
		t.Fatalf("a file at floor was copied: %+v", status)
	}

	// Ordinary repair uses three of the four spare slots. The last is for the last reachable copy.
	stopped := slices.Clone(holders[:5])
	for _, step := range []struct{ online, onDisk int }{{3, 9}, {3, 10}, {3, 11}, {2, 11}, {2, 12}, {1, 12}} {
		online, err := cluster.listHolders(file, "online")
		cluster.require(err)
		cluster.forNodes(cluster.KillNode, online[0])
		stopped = append(stopped, online[0])
		cluster.waitForHolders(file, "departed", len(stopped))
		cluster.waitForHolders(file, "online", step.online)
		cluster.waitForDiskCopies(file, step.onDisk)
		cluster.require(cluster.checkRead(file))
	}
	time.Sleep(observationTime)
	cluster.forNodes(cluster.KillNode, cluster.waitForHolders(file, "online", 1)...)
	if err := cluster.checkRead(file); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("read without a reachable holder returned %v", err)
	}
	cluster.forNodes(cluster.StartNode, stopped...)
	cluster.waitForHolders(file, "online", 11)
	cluster.waitForDiskCopies(file, 12)
	cluster.require(cluster.checkRead(file))
}

func TestReturningExpiredHolderIsDroppedOnlyOverLimit(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) {
		options.Settings.Target, options.Settings.Spare, options.Settings.DepartureTimeoutMs = 3, 0, 2000
	})
	file := cluster.upload(makeContent(100_000))
	original := cluster.waitForHolders(file, "online", 3)
	cluster.forNodes(cluster.KillNode, original[:2]...)
	cluster.waitForHolders(file, "expired", 2)
	current := cluster.waitForHolders(file, "online", 3)
	cluster.waitForDiskCopies(file, 5)

	cluster.forNodes(cluster.StartNode, original[0])
	cluster.waitForDiskCopies(file, 4)
	// The policy keeps the best three of the four reachable copies, which depends on their labels and the time of day.
	reachable := append(slices.Clone(current), original[0])
	current = cluster.waitForHolders(file, "online", 3)
	onDisk, expected := cluster.listDiskCopies(file), append(slices.Clone(current), original[1])
	slices.Sort(onDisk)
	slices.Sort(expected)
	if !slices.Equal(onDisk, expected) || slices.ContainsFunc(current, func(name string) bool { return !slices.Contains(reachable, name) }) {
		t.Fatalf("the disks with a copy are %v, and the online holders %v; expected three of %v, and the disk of %s", onDisk, current, reachable, original[1])
	}

	// With every other holder expired, the returning copy is the only reachable one, and repair starts from it.
	cluster.forNodes(cluster.KillNode, current...)
	cluster.waitForHolders(file, "expired", 4)
	cluster.forNodes(cluster.StartNode, original[1])
	if online := cluster.waitForHolders(file, "online", 3); !slices.Contains(online, original[1]) {
		t.Fatalf("online holders are %v, expected them to include %s", online, original[1])
	}
	cluster.require(cluster.checkRead(file))
}

func TestReturningHolderReplacesCopyOfDuplicateGroup(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) {
		options.Settings.Target, options.Settings.Spare, options.Settings.DepartureTimeoutMs = 3, 0, 2000
		// The first peer is the only one in its churn group, and the last shares the second one's.
		options.Peers = localcluster.GeneratePeers(4)
		second, last := options.Peers[1].Spec, options.Peers[3].Spec
		last.TimeZoneMinutes, last.Network = second.TimeZoneMinutes, second.Network
	})
	file, returning := cluster.upload(makeContent(100_000)), cluster.options.Peers[0].Spec.Name
	cluster.forNodes(cluster.KillNode, returning)
	cluster.waitForDiskCopies(file, 4)
	cluster.forNodes(cluster.StartNode, returning)
	cluster.waitForDiskCopies(file, 3)
	cluster.upload(file.content)
	if copies := cluster.listDiskCopies(file); len(copies) != 3 || !slices.Contains(copies, returning) {
		t.Errorf("copies are on %v; expected 3, including %s", copies, returning)
	}
	cluster.require(cluster.checkRead(file))
}

func TestWipedHoldersStopCounting(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.Settings.Target = 4 })
	file := cluster.upload(makeContent(100_000))
	holders := cluster.waitForHolders(file, "online", 4)
	for _, name := range holders[:3] {
		cluster.forNodes(cluster.KillNode, name)
		cluster.forNodes(cluster.WipeNode, name)
		cluster.forNodes(cluster.StartNode, name)
	}
	cluster.waitForPeersOnline(12)
	cluster.waitUntil(func() error {
		listed, err := cluster.listHolders(file, "online")
		onDisk := cluster.listDiskCopies(file)
		slices.Sort(listed)
		slices.Sort(onDisk)
		if err == nil && (len(onDisk) < 3 || !slices.Equal(listed, onDisk)) {
			return fmt.Errorf("the catalog lists %v and the disks have %v; expected the same three or more", listed, onDisk)
		}
		return err
	})
	cluster.require(cluster.checkRead(file))
}

func TestHolderThatMissedAnUploadIsCompleted(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = 1 })
	absent := cluster.waitForHolders(cluster.upload(makeContent(1000)), "online", 8)[0]
	cluster.forNodes(cluster.PauseNode, absent)
	file := cluster.upload(makeContent(100_000))
	cluster.forNodes(cluster.KillNode, absent)
	cluster.forNodes(cluster.StartNode, absent)
	cluster.waitForHolders(file, "online", 8)
	cluster.waitForDiskCopies(file, 8)
	if status := cluster.getStatus(); status.RepairBytesTotal != 0 {
		t.Fatalf("an initial copy was counted as repair: %+v", status)
	}
}
