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
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// observationTime is how long a test watches for something that must not happen.
const observationTime = 2 * time.Second

func TestRepairStartsOnlyBelowFloorAndStopsAtLimit(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(16) })
	file, holders := cluster.UploadWithoutSpares(clustertest.MakeContent(3 << 20))
	cluster.ApplyToNodes(cluster.KillNode, holders[:5]...)
	cluster.WaitForHolders(file, "departed", 5)
	time.Sleep(observationTime)
	if status := cluster.GetStatus(); status.RepairBytesTotal != 0 || len(cluster.ListDiskCopies(file)) != 8 {
		t.Fatalf("a file at floor was copied: %+v", status)
	}

	// Ordinary repair uses three of the four spare slots, the first two with one read. The last is for the last reachable copy.
	stopped := slices.Clone(holders[:5])
	for _, step := range []struct{ online, onDisk int }{{4, 10}, {3, 10}, {3, 11}, {2, 11}, {2, 12}, {1, 12}} {
		online, err := cluster.ListHolders(file, "online")
		cluster.Require(err)
		cluster.ApplyToNodes(cluster.KillNode, online[0])
		stopped = append(stopped, online[0])
		cluster.WaitForHolders(file, "departed", len(stopped))
		cluster.WaitForHolders(file, "online", step.online)
		cluster.WaitForDiskCopies(file, step.onDisk)
		cluster.Require(cluster.CheckRead(file))
	}
	time.Sleep(observationTime)
	cluster.ApplyToNodes(cluster.KillNode, cluster.WaitForHolders(file, "online", 1)...)
	if err := cluster.CheckRead(file); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("read without a reachable holder returned %v", err)
	}
	cluster.ApplyToNodes(cluster.StartNode, stopped...)
	cluster.WaitForHolders(file, "online", 11)
	cluster.WaitForDiskCopies(file, 12)
	cluster.Require(cluster.CheckRead(file))
}

func TestReturningExpiredHolderIsDroppedOnlyOverLimit(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) {
		options.Settings.Target, options.Settings.Spare, options.Settings.DepartureTimeoutMs = 3, 0, 2000
	})
	file := cluster.UploadOnce(clustertest.MakeContent(100_000))
	original := cluster.WaitForHolders(file, "online", 3)
	cluster.ApplyToNodes(cluster.KillNode, original[:2]...)
	cluster.WaitForHolders(file, "expired", 2)
	current := cluster.WaitForHolders(file, "online", 3)
	cluster.WaitForDiskCopies(file, 5)

	cluster.ApplyToNodes(cluster.StartNode, original[0])
	cluster.WaitForDiskCopies(file, 4)
	// The policy keeps the best three of the four reachable copies, which depends on their labels and the time of day.
	reachable := append(slices.Clone(current), original[0])
	current = cluster.WaitForHolders(file, "online", 3)
	onDisk, expected := cluster.ListDiskCopies(file), append(slices.Clone(current), original[1])
	slices.Sort(onDisk)
	slices.Sort(expected)
	if !slices.Equal(onDisk, expected) || slices.ContainsFunc(current, func(name string) bool { return !slices.Contains(reachable, name) }) {
		t.Fatalf("the disks with a copy are %v, and the online holders %v; expected three of %v, and the disk of %s", onDisk, current, reachable, original[1])
	}

	// With every other holder expired, the returning copy is the only reachable one, and repair starts from it.
	cluster.ApplyToNodes(cluster.KillNode, current...)
	cluster.WaitForHolders(file, "expired", 4)
	cluster.ApplyToNodes(cluster.StartNode, original[1])
	if online := cluster.WaitForHolders(file, "online", 3); !slices.Contains(online, original[1]) {
		t.Fatalf("online holders are %v, expected them to include %s", online, original[1])
	}
	cluster.Require(cluster.CheckRead(file))
}

func TestReturningHolderReplacesCopyOfDuplicateGroup(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) {
		options.Settings.Target, options.Settings.Spare, options.Settings.DepartureTimeoutMs = 3, 0, 2000
		// The first peer is the only one in its churn group, and the last shares the second one's.
		options.Peers = localcluster.GeneratePeers(4)
		second, last := options.Peers[1].Spec, options.Peers[3].Spec
		last.TimeZoneMinutes, last.Network = second.TimeZoneMinutes, second.Network
	})
	file, returning := cluster.UploadOnce(clustertest.MakeContent(100_000)), cluster.Options.Peers[0].Spec.Name
	cluster.ApplyToNodes(cluster.KillNode, returning)
	cluster.WaitForDiskCopies(file, 4)
	cluster.ApplyToNodes(cluster.StartNode, returning)
	cluster.WaitForDiskCopies(file, 3)
	cluster.UploadOnce(file.Content)
	if copies := cluster.ListDiskCopies(file); len(copies) != 3 || !slices.Contains(copies, returning) {
		t.Errorf("copies are on %v; expected 3, including %s", copies, returning)
	}
	cluster.Require(cluster.CheckRead(file))
}

func TestWipedHoldersStopCounting(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.Settings.Target = 4 })
	file := cluster.UploadOnce(clustertest.MakeContent(100_000))
	holders := cluster.WaitForHolders(file, "online", 4)
	for _, name := range holders[:3] {
		cluster.ApplyToNodes(cluster.KillNode, name)
		cluster.ApplyToNodes(cluster.WipeNode, name)
		cluster.ApplyToNodes(cluster.StartNode, name)
	}
	cluster.WaitForPeersOnline(12)
	cluster.WaitUntil(func() error {
		listed, err := cluster.ListHolders(file, "online")
		onDisk := cluster.ListDiskCopies(file)
		slices.Sort(listed)
		slices.Sort(onDisk)
		if err == nil && (len(onDisk) < 3 || !slices.Equal(listed, onDisk)) {
			return fmt.Errorf("the catalog lists %v and the disks have %v; expected the same three or more", listed, onDisk)
		}
		return err
	})
	cluster.Require(cluster.CheckRead(file))
}

func TestHolderThatMissedAnUploadIsCompleted(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = 1 })
	absent := cluster.WaitForHolders(cluster.UploadOnce(clustertest.MakeContent(1000)), "online", 8)[0]
	cluster.ApplyToNodes(cluster.PauseNode, absent)
	file := cluster.UploadOnce(clustertest.MakeContent(100_000))
	cluster.ApplyToNodes(cluster.KillNode, absent)
	cluster.ApplyToNodes(cluster.StartNode, absent)
	cluster.WaitForHolders(file, "online", 8)
	cluster.WaitForDiskCopies(file, 8)
	if status := cluster.GetStatus(); status.RepairBytesTotal != 0 {
		t.Fatalf("an initial copy was counted as repair: %+v", status)
	}
}
