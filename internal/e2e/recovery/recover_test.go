//go:build unix

package recovery

import (
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (c testCluster) locateFile(file clustertest.File) *wire.LookupResponse {
	c.T.Helper()
	fileID, err := hex.DecodeString(file.FileID)
	c.Require(err)
	shard := wire.GetFileShard(crypt.FileID(fileID), c.Options.Settings.ShardCount)
	location, err := wire.Lookup.Call(c.T.Context(), c.Client().GetLeader(wire.GetShardGroup(shard)), &wire.LookupRequest{Shard: shard, FileId: fileID, Linearizable: true})
	c.Require(err)
	return location
}

// editPacks stops the coordinators and peers, and calls edit with each peer's storage.
func (c testCluster) editPacks(peers []string, edit func(*pack.Store)) {
	c.T.Helper()
	c.killHolders(peers...)
	for _, name := range peers {
		store, err := pack.Open(c.GetNode(name).DataDirectory, pack.Options{})
		c.Require(err)
		edit(store)
		store.Close()
	}
}

// relabelCopies makes peers list a file under another volume and generation, and the original as deleted.
func (c testCluster) relabelCopies(location *wire.LookupResponse, volumeID, generation uint64, peers []string) {
	c.T.Helper()
	c.editPacks(peers, func(store *pack.Store) {
		file := location.File
		sealed, err := store.Read(&wire.ReadRequest{VolumeId: location.VolumeId, FileId: file.FileId, Length: file.SealedSize})
		c.Require(err)
		c.Require(store.Remove(&wire.RemoveRequest{VolumeId: location.VolumeId, Files: []*wire.FileEntry{file}}))
		entry := &wire.FileEntry{FileId: file.FileId, Generation: generation, SealedSize: file.SealedSize}
		checksum := crc32.Checksum(sealed, crc32.MakeTable(crc32.Castagnoli))
		_, err = store.Append(&wire.AppendRequest{VolumeId: volumeID, Placement: 1, File: entry, PayloadCrc32C: checksum}, sealed)
		c.Require(err)
	})
}

func TestTwoLyingHoldersRemoveNoOtherCopy(t *testing.T) {
	for name, test := range map[string]struct {
		isInBackup, areOthersOffline   bool
		volumeOffset, generationOffset uint64
	}{
		"generation of a recorded file":               {isInBackup: true, generationOffset: 5},
		"generation of a recorded file, alone online": {isInBackup: true, areOthersOffline: true, generationOffset: 5},
		"generation of a forgotten file":              {generationOffset: 5},
		"generation of another forgotten file":        {generationOffset: 1},
		"volume of a forgotten file":                  {volumeOffset: 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, nil)
			backupPath := c.TakeBackup()
			file, holders := c.uploadNewFile()
			other, _ := c.uploadNewFile()
			if test.isInBackup {
				backupPath = c.TakeBackup()
			}
			location, liars, honest := c.locateFile(file), holders[:2], holders[2:]
			c.relabelCopies(location, location.VolumeId-test.volumeOffset, location.File.Generation+test.generationOffset, liars)
			if test.areOthersOffline {
				c.killHolders(honest...)
			}
			c.loseServers(backupPath, liars...)
			if test.areOthersOffline {
				c.RequireOperatorCommand(cliutil.ExitDegraded, nil, "recover", "--finish")
				c.requireUnavailable(getFilePath(absentFile))
				c.requireDiskCopies(file, holders...)
				c.startPeers(honest...)
			}
			c.waitForExitCode(cliutil.ExitSuccess, "recover", "--finish")
			if recorded := c.locateFile(file); recorded.VolumeId != location.VolumeId || recorded.File.Generation != location.File.Generation {
				t.Errorf("the file is at {%v}; expected {%v}", recorded, location)
			}
			c.requireFiles(file, other)
			c.waitForExitCode(cliutil.ExitSuccess, "fsck", "--verify")
			c.requireDiskCopies(file, honest...)
			c.requireDiskCopies(other, honest...)
		})
	}
}

func TestLocationThatTwoHoldersDecidedLeavesFloorCopies(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(12), 8
	})
	backupPath := c.TakeBackup()
	file, holders := c.uploadNewFile()
	location, liars, honest := c.locateFile(file), holders[:2], holders[2:]
	c.relabelCopies(location, location.VolumeId+1, 1, liars)
	c.killHolders(honest...)
	c.loseServers(backupPath, liars...)
	c.requireRecovery(1)
	c.startPeers(honest...)
	c.waitForExitCode(cliutil.ExitSuccess, "recover")
	if copies := c.ListDiskCopies(file); len(copies) < len(honest) {
		t.Errorf("the copies are on %v; expected at least %d", copies, len(honest))
	}
}

func TestDeleteOfFileWithFalseGenerationKeepsFileOfThatGeneration(t *testing.T) {
	c := startCluster(t, useTwelvePeers)
	backupPath := c.TakeBackup()
	kept, holders := c.uploadNewFile()
	deleted, _ := c.uploadNewFile()
	keptLocation, deletedLocation := c.locateFile(kept), c.locateFile(deleted)
	liar := c.ListDiskCopies(deleted)[0]
	honest := slices.DeleteFunc(holders, func(name string) bool { return name == liar })
	others := slices.DeleteFunc(slices.Clone(c.peers), func(name string) bool { return slices.Contains(honest, name) })
	c.relabelCopies(deletedLocation, keptLocation.VolumeId+1, 1, []string{liar})
	c.editPacks(c.peers, func(store *pack.Store) {
		c.Require(store.Remove(&wire.RemoveRequest{VolumeId: deletedLocation.VolumeId, Files: []*wire.FileEntry{deletedLocation.File}}))
	})
	packs, err := filepath.Glob(filepath.Join(c.GetNode(liar).DataDirectory, "packs", fmt.Sprintf("%016x.*", keptLocation.VolumeId)))
	c.Require(err)
	for _, path := range packs {
		c.Require(os.Remove(path))
	}
	deletedLocation.VolumeId, deletedLocation.File.Generation = keptLocation.VolumeId+1, 1
	c.relabelCopies(deletedLocation, keptLocation.VolumeId, keptLocation.File.Generation, []string{liar})

	c.loseServers(backupPath, others...)
	c.requireRecovery(1)
	c.deleteByHash(deleted)
	c.WaitForDiskCopies(deleted, 0)
	c.startPeers(honest...)
	c.WaitUntil(func() error {
		c.requireDiskCopies(kept, honest...)
		log, err := os.ReadFile(c.GetNode(c.coordinators[0]).LogFile)
		for _, name := range honest {
			if expected := fmt.Sprintf(`run holdfast recover" shard=0 peer=%016x`, c.GetPeerID(name)); !strings.Contains(string(log), expected) {
				return fmt.Errorf("the leader has not logged %s", expected)
			}
		}
		return err
	})
	c.requireRecovery(1)
	c.requireFiles(kept)
}

// An earlier release accepted a restore with a wrong shard count.
func TestFileInVolumeOfAnotherShardIsMoved(t *testing.T) {
	c := startCluster(t, nil)
	backupPath := c.TakeBackup()
	file, holders := c.uploadNewFile()
	c.relabelCopies(c.locateFile(file), wire.MakeVolumeID(3, 1, 1), 1, holders)
	c.loseServers(backupPath, holders...)
	if report := c.requireRecovery(1, "--finish"); report.RemovedCopies != 6 {
		t.Errorf("recover reported %+v; expected 6 removed copies", report)
	}
	c.requireFiles(file)
	c.WaitForDiskCopies(file, 6)
	listPath := filepath.Join(t.TempDir(), "recovered.txt")
	c.requireRecovery(0, "--file-list", listPath)
	c.requireListed(listPath, file)
}

func TestLateHoldersBringForgottenButNoDeletedFile(t *testing.T) {
	c := startCluster(t, useTwelvePeers)
	backupPath := c.TakeBackup()
	kept, holders := c.uploadNewFile()
	uploadedAgain, _ := c.uploadNewFile()
	deletedUnseen, _ := c.uploadNewFile()
	late := slices.Compact(slices.Sorted(slices.Values([]string{holders[0], c.ListDiskCopies(uploadedAgain)[0], c.ListDiskCopies(deletedUnseen)[0]})))
	others := slices.DeleteFunc(slices.Clone(c.peers), func(name string) bool { return slices.Contains(late, name) })
	c.killHolders(c.peers...)
	for _, name := range others {
		c.Require(os.RemoveAll(filepath.Join(c.GetNode(name).DataDirectory, "packs")))
	}
	c.loseServers(backupPath, others...)
	c.requireRecovery(0)
	c.requireUnavailable(getFilePath(kept))
	c.deleteByHash(c.Upload(uploadedAgain.Content))
	c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(uploadedAgain), nil)

	// The first delete is in the backup of a second loss.
	c.loseServers(c.TakeBackup())
	c.requireRecovery(0, "--finish")
	c.deleteByHash(deletedUnseen)
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath("public"), []byte("public"))
	c.RequireCommand(cliutil.ExitSuccess, "bucket", "set", "archive", "--public-read")
	c.startPeers(late...)
	c.waitForExitCode(cliutil.ExitDegraded, "fsck")
	c.requireRecovery(1)
	c.requireFiles(kept)
	c.requireContent(getObjectPath("public"), []byte("public"), "Authorization", "")
	for _, file := range []clustertest.File{uploadedAgain, deletedUnseen} {
		c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(file), nil)
		c.WaitForDiskCopies(file, 0)
	}
	c.waitForExitCode(cliutil.ExitSuccess, "fsck")
}

func TestRecordedGenerationGetsCopiesOfLostUpload(t *testing.T) {
	c := startCluster(t, useTwelvePeers)
	file, _ := c.uploadNewFile()
	location, backupPath := c.locateFile(file), c.TakeBackup()
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, 0)
	c.uploadToAll(file.Content)
	c.loseServers(backupPath)
	c.waitForExitCode(cliutil.ExitSuccess, "recover", "--finish")
	if recorded := c.locateFile(file); recorded.VolumeId != location.VolumeId || recorded.File.Generation != location.File.Generation {
		t.Errorf("the file is at {%v}; expected {%v}", recorded, location)
	}
	c.requireFiles(file)
	c.waitForExitCode(cliutil.ExitSuccess, "fsck", "--verify")
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, 0)
}

// Every peer has the tombstones of both files, and so refuses their recorded generations.
func TestFilesDeletedInLossCanBeForgotten(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.DepartureTimeoutMs = 2000 })
	deleted, _ := c.uploadNewFile()
	uploadedAgain, _ := c.uploadNewFile()
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath("photo"), uploadedAgain.Content)
	backupPath := c.TakeBackup()
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, getObjectPath("photo"), nil)
	for _, file := range []clustertest.File{deleted, uploadedAgain} {
		c.deleteByHash(file)
		c.WaitForDiskCopies(file, 0)
	}
	c.uploadToAll(uploadedAgain.Content)
	c.killHolders(c.peers[0])
	c.loseServers(backupPath)
	c.WaitUntil(func() error {
		var report operator.CheckReport
		err := clustertest.RunOperatorCommand(t.Context(), c.Manifest().ClusterFile, cliutil.ExitUnreadable, &report, "fsck")
		if err == nil && report.ProblemCounts[wire.ProblemLost] != 2 {
			return fmt.Errorf("the problems are %v; expected 2 lost files", report.ProblemCounts)
		}
		return err
	})
	c.requireUnavailable(getFilePath(deleted))
	if report := c.requireRecovery(1, "--forget-lost", "--finish"); report.ForgottenFiles != 2 || report.UnreferencedNames != 1 {
		t.Errorf("recover reported %+v; expected 2 forgotten files and 1 repaired name", report)
	}
	c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(deleted), nil)
	c.requireContent(getObjectPath("photo"), uploadedAgain.Content)
	c.RequireStatus(http.StatusConflict, http.MethodDelete, getFilePath(uploadedAgain), nil)
	c.requireFiles(c.Upload(deleted.Content))
	c.waitForExitCode(cliutil.ExitSuccess, "fsck", "--names")
}

func TestUnreadablePackKeepsRecoveryOpen(t *testing.T) {
	c := startCluster(t, nil)
	backupPath := c.TakeBackup()
	file, holders := c.uploadNewFile()
	location, holder := c.locateFile(file), holders[0]
	c.editPacks(holders[1:], func(store *pack.Store) {
		c.Require(store.Remove(&wire.RemoveRequest{VolumeId: location.VolumeId, Files: []*wire.FileEntry{location.File}}))
	})
	c.killHolders(holder)
	packs, err := filepath.Glob(filepath.Join(c.GetNode(holder).DataDirectory, "packs", "*.pack"))
	c.Require(err)
	// A link to itself cannot be opened, even by root.
	savedPath := filepath.Join(t.TempDir(), "pack")
	c.Require(errors.Join(os.Rename(packs[0], savedPath), os.Symlink(packs[0], packs[0])))
	c.loseServers(backupPath, holders...)
	c.RequireOperatorCommand(cliutil.ExitDegraded, nil, "recover", "--finish")
	c.requireUnavailable(getFilePath(file))

	c.ApplyToNodes(c.KillNode, holder)
	c.Require(os.Rename(savedPath, packs[0]))
	c.startPeers(holder)
	c.RequireOperatorCommand(cliutil.ExitDegraded, nil, "recover", "--min-copies=2", "--finish", "--force")
	c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(absentFile), nil)
	c.waitForExitCode(cliutil.ExitDegraded, "fsck")
	c.RequireOperatorCommand(cliutil.ExitConflict, nil, "revoke", "peer", holder)
	c.requireRecovery(1)
	c.requireFiles(file)
}

func TestRecoverRepairsAndReportsNames(t *testing.T) {
	c := startCluster(t, nil)
	file, _ := c.uploadNewFile()
	commands := []*wire.NameCommand{{Command: &wire.NameCommand_SetBucket{SetBucket: &wire.SetBucket{
		Bucket: "photos", Record: &wire.BucketRecord{State: wire.BucketRecord_STATE_ACTIVE, Version: 1},
	}}}}
	// A backup has such names when it reads the file's shard before the name's.
	for key, fileID := range map[string][]byte{"unreferenced": c.locateFile(file).File.FileId, "dangling": make([]byte, 32)} {
		reference := wire.NewReference(0, time.Now())
		commands = append(commands, &wire.NameCommand{Command: &wire.NameCommand_ChangeName{ChangeName: &wire.ChangeName{
			Kind: wire.ChangeName_KIND_PUT, OperationId: reference, Bucket: "photos", Key: key, Object: &wire.ObjectRecord{FileId: fileID, Reference: reference},
		}}})
	}
	for _, command := range commands {
		_, err := wire.ApplyName.Call(t.Context(), c.Client().GetLeader(wire.GetShardGroup(0)), &wire.ApplyNameRequest{Command: command})
		c.Require(err)
	}
	c.loseServers(c.TakeBackup())
	var recovery operator.RecoveryReport
	if c.RequireOperatorCommand(cliutil.ExitDegraded, &recovery, "recover"); recovery.UnreferencedNames != 1 {
		t.Fatalf("recover reported %+v, expected 1 unreferenced name", recovery)
	}
	var report operator.CheckReport
	c.RequireOperatorCommand(cliutil.ExitUnreadable, &report, "fsck", "--names")
	if report.UnreferencedNames != 0 || !slices.Equal(report.FirstDanglingNames, []string{"photos/dangling"}) {
		t.Fatalf("fsck reported %+v, expected only photos/dangling", report.NameReport)
	}
	if err := c.API.Delete(t.Context(), file.Hash); !errors.Is(err, client.ErrReferenced) {
		t.Fatalf("delete of a named file returned %v", err)
	}
}
