//go:build unix

package e2e

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (c *testCluster) destroyCoordinators() {
	c.T.Helper()
	c.ApplyToNodes(c.WipeNode, c.ListNodes(localcluster.RoleCoordinator)...)
	c.ApplyToNodes(c.StartNode, c.ListNodes(localcluster.RoleCoordinator)...)
}

func (c *testCluster) requireRecovery(expected cliutil.ExitCode, recoveredCount, deletedCount int64, flags ...string) (report operator.RecoveryReport) {
	c.T.Helper()
	c.RequireOperatorCommand(expected, &report, append([]string{"recover"}, flags...)...)
	if report.RecoveredFiles != recoveredCount || report.DeletedFiles != deletedCount {
		c.T.Fatalf("recover reported %+v, expected %d recovered and %d deleted files", report, recoveredCount, deletedCount)
	}
	return report
}

func (c *testCluster) waitUntilReadable(files ...clustertest.File) {
	c.T.Helper()
	for _, file := range files {
		c.WaitUntil(func() error { return c.CheckRead(file) })
	}
}

func (c *testCluster) requireAbsent(files ...clustertest.File) {
	c.T.Helper()
	for _, file := range files {
		if err := c.CheckRead(file); !errors.Is(err, client.ErrNotFound) {
			c.T.Fatalf("read of absent file %s returned %v", file.Hash, err)
		}
	}
}

// uploadToAll uploads a file and waits for all of its copies.
func (c *testCluster) uploadToAll(content []byte) clustertest.File {
	c.T.Helper()
	file := c.UploadOnce(content)
	c.WaitForHolders(file, "online", int(c.Options.Settings.Target))
	return file
}

func (c *testCluster) deleteFromDisks(file clustertest.File, remainingCount int) {
	c.T.Helper()
	c.Require(c.API.Delete(c.T.Context(), file.Hash))
	c.WaitForDiskCopies(file, remainingCount)
}

func TestRestoreAndRecoverAfterLossOfEveryCoordinator(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.CoordinatorCount = 3 })
	kept := []clustertest.File{cluster.uploadToAll(nil), cluster.uploadToAll(clustertest.MakeContent(1 << 21))}
	for range 6 {
		kept = append(kept, cluster.uploadToAll(clustertest.MakeContent(1000)))
	}
	deletedLater, moved := cluster.uploadToAll(clustertest.MakeContent(1000)), cluster.uploadToAll(clustertest.MakeContent(1<<20))
	path := filepath.Join(t.TempDir(), "catalog.backup")
	cluster.RequireOperatorCommand(cliutil.ExitSuccess, nil, "backup", path)
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("the backup is %v, with error %v; expected mode 0600", info, err)
	}
	cluster.RequireOperatorCommand(cliutil.ExitConflict, nil, "backup", cluster.Manifest().ClusterFile)
	cluster.RequireOperatorCommand(cliutil.ExitConflict, nil, "restore", path)

	// The small files continue the backup's volumes, and the large one has a volume that the backup lacks.
	later := []clustertest.File{cluster.uploadToAll(clustertest.MakeContent(1000)), cluster.uploadToAll(clustertest.MakeContent(2000)), cluster.uploadToAll(clustertest.MakeContent(3 << 20))}
	cluster.deleteFromDisks(deletedLater, 0)
	cluster.deleteFromDisks(moved, 0)
	later = append(later, cluster.uploadToAll(moved.Content))
	// Two holders miss a delete, and still have the file when it is recovered.
	shortLived := cluster.uploadToAll(clustertest.MakeContent(1 << 20))
	staleHolders := cluster.ListDiskCopies(shortLived)[:2]
	cluster.ApplyToNodes(cluster.KillNode, staleHolders...)
	cluster.deleteFromDisks(shortLived, 2)

	coordinator, lostDisk := cluster.ListNodes(localcluster.RoleCoordinator)[0], filepath.Join(t.TempDir(), "lost-disk")
	cluster.ApplyToNodes(cluster.KillNode, coordinator)
	cluster.Require(os.Rename(cluster.GetNode(coordinator).DataDirectory, lostDisk))
	cluster.destroyCoordinators()
	cluster.ApplyToNodes(cluster.StartNode, staleHolders...)
	content, err := os.ReadFile(path)
	cluster.Require(err)
	content[len(content)/2] ^= 1
	cluster.Require(os.WriteFile(path+".damaged", content, 0o600))
	cluster.RequireOperatorCommand(cliutil.ExitCorrupt, nil, "restore", path+".damaged")
	cluster.RequireOperatorCommand(cliutil.ExitUsage, nil, "restore", path, "--shards", "7")
	cluster.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", path)
	cluster.WaitForPeersOnline(12)
	cluster.waitUntilReadable(kept...)
	kept = append(kept, cluster.uploadToAll(clustertest.MakeContent(1000)))

	// A disk of the lost epoch returns. Its log is longer than the restored one, and must not replace it.
	cluster.ApplyToNodes(cluster.WipeNode, coordinator)
	cluster.Require(os.Rename(lostDisk, cluster.GetNode(coordinator).DataDirectory))
	cluster.ApplyToNodes(cluster.StartNode, coordinator)
	cluster.waitForCoordinators(cluster.Manifest().ClusterFile, 3)
	cluster.WaitForPeersOnline(12)

	cluster.requireRecovery(cliutil.ExitSuccess, 4, 2)
	cluster.waitUntilReadable(slices.Concat(kept, later)...)
	cluster.requireAbsent(deletedLater, shortLived)
	cluster.WaitForDiskCopies(shortLived, 0)
	for _, file := range later {
		cluster.WaitForHolders(file, "online", 8)
	}
	cluster.deleteFromDisks(later[0], 0)
	cluster.requireRecovery(cliutil.ExitSuccess, 0, 0)
	cluster.requireAbsent(later[0])
	var report operator.CheckReport
	cluster.RequireOperatorCommand(cliutil.ExitSuccess, &report, "fsck", "--verify")
	if expected := int64(len(kept) + len(later) - 1); report.FileCount != expected {
		t.Fatalf("fsck found %d files, expected %d", report.FileCount, expected)
	}
}

// A holder of a volume that is empty in the backup would be dropped at once, with the files that it received since.
func TestRestoreKeepsCopiesThatTheBackupLacks(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.ShardCount, options.Settings.Target = localcluster.GeneratePeers(3), 1, 3
	})
	first := cluster.uploadToAll(clustertest.MakeContent(1000))
	path := filepath.Join(t.TempDir(), "catalog.backup")
	cluster.RequireOperatorCommand(cliutil.ExitSuccess, nil, "backup", path)
	later := cluster.uploadToAll(clustertest.MakeContent(1000))
	for range 2 {
		cluster.destroyCoordinators()
		cluster.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", path)
		cluster.WaitForPeersOnline(3)
		cluster.deleteFromDisks(first, 0)
		time.Sleep(observationTime)
		cluster.WaitForDiskCopies(later, 3)
		cluster.requireRecovery(cliutil.ExitSuccess, 1, 0)
		cluster.waitUntilReadable(later)
	}
}

// newForgingMux is a mock peer that lists a tombstone, a wrong size and an invented file in every volume.
func newForgingMux(volumeIDs []uint64, erased, resized []byte) *link.Mux {
	mux := (&lyingPeer{volumeIDs: volumeIDs}).newMux()
	wire.ListVolumes.Handle(mux, func(context.Context, *wire.Empty) (*wire.ListVolumesResponse, error) {
		return &wire.ListVolumesResponse{VolumeIds: slices.Concat(volumeIDs, volumeIDs)}, nil
	})
	wire.ListFiles.Handle(mux, func(context.Context, *wire.ListFilesRequest) (*wire.ListFilesResponse, error) {
		return &wire.ListFilesResponse{
			Files:        []*wire.FileEntry{{FileId: resized, Generation: 2, SealedSize: 516}, {FileId: make([]byte, 32), Generation: 3, SealedSize: 116}},
			RemovedFiles: []*wire.FileEntry{{FileId: erased, Generation: 1}, {FileId: erased, Generation: 9}},
		}, nil
	})
	return mux
}

func (c *testCluster) decodeFileID(file clustertest.File) []byte {
	fileID, err := hex.DecodeString(file.FileID)
	c.Require(err)
	return fileID
}

func TestRecoverWithoutBackupResistsOneLyingPeer(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.ShardCount, options.Settings.Target = localcluster.GeneratePeers(5), 1, 5
	})
	files := []clustertest.File{cluster.uploadToAll(clustertest.MakeContent(1000)), cluster.uploadToAll(clustertest.MakeContent(1000)), cluster.uploadToAll(clustertest.MakeContent(200_000))}
	deleted := cluster.uploadToAll(clustertest.MakeContent(1000))
	cluster.deleteFromDisks(deleted, 0)
	peers, volumeIDs := cluster.ListNodes(localcluster.RolePeer), cluster.listVolumeIDs(files[0])[:3]
	cluster.destroyCoordinators()
	cluster.ApplyToNodes(cluster.KillNode, peers[2:]...)
	cluster.replacePeer(peers[0], newForgingMux(volumeIDs, cluster.decodeFileID(files[0]), cluster.decodeFileID(files[1])))

	cluster.RequireOperatorCommand(cliutil.ExitUsage, nil, "restore", "--no-backup")
	var credential struct{ Token string }
	cluster.RequireOperatorCommand(cliutil.ExitSuccess, &credential, "restore", "--no-backup", "--shards=1", "--target=5", "--heartbeat-interval=1s")
	cluster.API.Close()
	var err error
	cluster.API, err = client.New(client.Options{Gateways: cluster.Manifest().Gateways, Token: credential.Token, MaxAttempts: 1})
	cluster.Require(err)
	cluster.WaitForPeersOnline(2)
	// One honest peer is not enough by default. A later run, with more peers, finds the files.
	cluster.requireRecovery(cliutil.ExitDegraded, 0, 0)
	cluster.ApplyToNodes(cluster.StartNode, peers[2:]...)
	cluster.WaitForPeersOnline(5)
	cluster.requireRecovery(cliutil.ExitDegraded, 3, 0)
	if report := cluster.requireRecovery(cliutil.ExitDegraded, 0, 0, "--min-copies=1"); report.UnverifiedFiles != 4 {
		t.Fatalf("recover reported %+v, expected 2 forgeries in each of 2 invented volumes to fail verification", report)
	}
	cluster.waitUntilReadable(files...)
	cluster.requireAbsent(deleted)
	if status := cluster.GetStatus(); status.FileCount != 3 || status.StoredBytes != 202_000 {
		t.Fatalf("status is %+v, expected 3 files of 202,000 bytes", status)
	}
}

func TestRecoverRepairsAndReportsNames(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = 1 })
	file := cluster.uploadToAll(clustertest.MakeContent(1000))
	commands := []*wire.NameCommand{{Command: &wire.NameCommand_SetBucket{SetBucket: &wire.SetBucket{
		Bucket: "photos", Record: &wire.BucketRecord{State: wire.BucketRecord_STATE_ACTIVE, Version: 1},
	}}}}
	// A backup has such names when it reads the file's shard before the name's.
	for key, fileID := range map[string][]byte{"unreferenced": cluster.decodeFileID(file), "dangling": make([]byte, 32)} {
		reference := wire.NewReference(0, time.Now())
		commands = append(commands, &wire.NameCommand{Command: &wire.NameCommand_ChangeName{ChangeName: &wire.ChangeName{
			Kind: wire.ChangeName_KIND_PUT, OperationId: reference, Bucket: "photos", Key: key, Object: &wire.ObjectRecord{FileId: fileID, Reference: reference},
		}}})
	}
	for _, command := range commands {
		_, err := wire.ApplyName.Call(t.Context(), cluster.Client().GetLeader(wire.GetShardGroup(0)), &wire.ApplyNameRequest{Command: command})
		cluster.Require(err)
	}
	path := filepath.Join(t.TempDir(), "catalog.backup")
	cluster.RequireOperatorCommand(cliutil.ExitSuccess, nil, "backup", path)
	cluster.destroyCoordinators()
	cluster.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", path)
	cluster.WaitForPeersOnline(12)
	if report := cluster.requireRecovery(cliutil.ExitDegraded, 0, 0); report.UnreferencedNames != 1 {
		t.Fatalf("recover reported %+v, expected 1 unreferenced name", report)
	}
	var report operator.CheckReport
	cluster.RequireOperatorCommand(cliutil.ExitUnreadable, &report, "fsck", "--names")
	if report.UnreferencedNames != 0 || !slices.Equal(report.FirstDanglingNames, []string{"photos/dangling"}) {
		t.Fatalf("fsck reported %+v, expected only photos/dangling", report.NameReport)
	}
	if err := cluster.API.Delete(t.Context(), file.Hash); !errors.Is(err, client.ErrReferenced) {
		t.Fatalf("delete of a named file returned %v", err)
	}
}

func TestFsckClassifiesAndPagesFiles(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target, options.Settings.DepartureTimeoutMs = localcluster.GeneratePeers(4), 4, 3000
	})
	var expectedIDs []string
	for range 5 {
		expectedIDs = append(expectedIDs, cluster.uploadToAll(clustertest.MakeContent(1000)).FileID)
	}
	waitForProblem := func(code cliutil.ExitCode, problem string, count int64, flags ...string) {
		t.Helper()
		cluster.WaitUntil(func() error {
			var report operator.CheckReport
			err := clustertest.RunOperatorCommand(t.Context(), cluster.Manifest().ClusterFile, code, &report, append([]string{"fsck"}, flags...)...)
			if err == nil && report.ProblemCounts[problem] != count {
				return fmt.Errorf("problems are %v, expected %d %s", report.ProblemCounts, count, problem)
			}
			return err
		})
	}
	cluster.RequireOperatorCommand(cliutil.ExitSuccess, nil, "fsck", "--verify")
	peers := cluster.ListNodes(localcluster.RolePeer)
	cluster.ApplyToNodes(cluster.KillNode, peers[:2]...)
	waitForProblem(cliutil.ExitDegraded, wire.ProblemBelowFloor, 5)
	waitForProblem(cliutil.ExitDegraded, wire.ProblemFewGroups, 5)

	var listedIDs []string
	for arguments := []string{"fsck", "--limit=2"}; arguments != nil; {
		var page operator.CheckReport
		cluster.RequireOperatorCommand(cliutil.ExitDegraded, &page, arguments...)
		for _, finding := range page.Findings {
			listedIDs = append(listedIDs, finding.FileID)
		}
		if arguments = []string{"fsck", "--limit=2", "--after", page.NextCursor}; page.NextCursor == "" {
			arguments = nil
		}
	}
	if !slices.Equal(slices.Sorted(slices.Values(listedIDs)), slices.Sorted(slices.Values(expectedIDs))) {
		t.Fatalf("the pages list %v, expected %v", listedIDs, expectedIDs)
	}

	// With no peer online, none can be observed, so none expires.
	cluster.ApplyToNodes(cluster.KillNode, peers[2:]...)
	waitForProblem(cliutil.ExitUnreadable, wire.ProblemUnreachable, 5)
	cluster.ApplyToNodes(cluster.WipeNode, peers[0])
	cluster.ApplyToNodes(cluster.StartNode, peers[0])
	waitForProblem(cliutil.ExitUnreadable, wire.ProblemLost, 5)
}

func TestFsckVerifyFindsDamagedCopies(t *testing.T) {
	cluster := startCluster(t, nil)
	file := cluster.uploadToAll(clustertest.MakeContent(2 << 20))
	cluster.ApplyToNodes(cluster.damageLargestFile, cluster.ListDiskCopies(file)...)
	var report operator.CheckReport
	cluster.RequireOperatorCommand(cliutil.ExitUnreadable, &report, "fsck", "--verify")
	if len(report.Findings) != 1 || report.Findings[0].FileID != file.FileID || !slices.Contains(report.Findings[0].Problems, wire.ProblemLost) {
		t.Fatalf("findings are %v, expected %s to be lost", report.Findings, file.FileID)
	}
}
