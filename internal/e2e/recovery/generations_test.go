//go:build unix

package recovery

import (
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// forgeLaterGeneration stops the coordinators and holders, and stores those holders' copies of file under the next generation.
func (c testCluster) forgeLaterGeneration(file clustertest.File, holders []string) {
	c.T.Helper()
	fileID, err := hex.DecodeString(file.FileID)
	c.Require(err)
	location, err := wire.Lookup.Call(c.T.Context(), c.Client().GetLeader(wire.GetShardGroup(0)), &wire.LookupRequest{FileId: fileID})
	c.Require(err)
	c.killHolders(holders)
	for _, name := range holders {
		store, err := pack.Open(c.GetNode(name).DataDirectory, pack.Options{})
		c.Require(err)
		sealed, err := store.Read(&wire.ReadRequest{VolumeId: location.VolumeId, FileId: fileID, Length: location.File.SealedSize})
		c.Require(err)
		_, err = store.Append(&wire.AppendRequest{
			VolumeId: location.VolumeId, Placement: store.ListInventory(0)[0].Placement, PayloadCrc32C: crc32.Checksum(sealed, crc32.MakeTable(crc32.Castagnoli)),
			File: &wire.FileEntry{FileId: fileID, Generation: location.File.Generation + 1, SealedSize: location.File.SealedSize},
		}, sealed)
		c.Require(err)
		store.Close()
	}
}

func TestForgedGenerationRemovesNoOtherCopy(t *testing.T) {
	for name, isInBackup := range map[string]bool{"file of the backup": true, "forgotten file": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, nil)
			backupPath := c.takeBackup()
			file, holders := c.uploadToAll(clustertest.MakeContent(1000))
			if isInBackup {
				backupPath = c.takeBackup()
			}
			c.forgeLaterGeneration(file, holders[:3])
			c.restoreBackup(backupPath, holders[:3]...)
			if report := c.runRecoverWithAnyExitCode(); report.DeletedFiles != 0 || report.DuplicateFiles != 1 {
				t.Fatalf("recover reported %+v; expected one duplicate", report)
			}
			c.ApplyToNodes(c.KillNode, holders[:3]...)
			c.waitUntilReadable(file)
			c.WaitForDiskCopies(file, len(holders))
		})
	}
}

// This evidence equals that of a delete and a second upload under an earlier release, which two holders missed.
func TestForgedGenerationOfMostHoldersRemovesNoOtherCopy(t *testing.T) {
	c := startCluster(t, nil)
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	backupPath, lyingPeers := c.takeBackup(), holders[:4]
	c.forgeLaterGeneration(file, lyingPeers)
	c.restoreBackup(backupPath, lyingPeers...)
	var symptom error
	if report := c.runRecoverWithAnyExitCode(); report.DeletedFiles > 0 {
		c.WaitForDiskCopies(file, len(lyingPeers))
		symptom = fmt.Errorf("only the lying peers %v keep a copy", lyingPeers)
	}
	testutil.ExpectFailure(t, "most holders list a later generation", symptom)
}

func TestForgedGenerationRemovesNoCopyOfOfflineHolder(t *testing.T) {
	c := startCluster(t, nil)
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	backupPath, lyingPeers, honestPeers := c.takeBackup(), holders[:4], holders[4:]
	c.forgeLaterGeneration(file, lyingPeers)
	c.ApplyToNodes(c.KillNode, honestPeers...)
	c.restoreBackup(backupPath, lyingPeers...)
	var symptom error
	if report := c.runRecoverWithAnyExitCode(); report.DeletedFiles > 0 {
		c.ApplyToNodes(c.StartNode, honestPeers...)
		c.WaitForDiskCopies(file, len(lyingPeers))
		symptom = fmt.Errorf("only the lying peers %v keep a copy", lyingPeers)
	}
	testutil.ExpectFailure(t, "every online holder lists a later generation", symptom)
}

func TestUploadThatConfirmsCopiesOfUndoneDeleteIsKeptAndRepaired(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(12) })
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	backupPath, offlineHolders := c.takeBackup(), holders[:3]
	c.ApplyToNodes(c.KillNode, offlineHolders...)
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, len(offlineHolders))
	c.restoreBackup(backupPath, offlineHolders...)
	c.Upload(file.Content)
	c.runRecover(cliutil.ExitSuccess)
	c.ApplyToNodes(c.KillNode, c.ListDiskCopies(file)[0])
	c.WaitUntil(func() error {
		if copies := slices.DeleteFunc(c.ListDiskCopies(file), func(name string) bool { return !c.IsNodeRunning(name) }); len(copies) < wire.AcknowledgementGroups {
			return fmt.Errorf("the reachable copies are on %v", copies)
		}
		return nil
	})
	c.waitUntilReadable(file)
}
