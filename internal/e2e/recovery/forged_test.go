//go:build unix

package recovery

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// forgeTombstones stops the coordinators and peers, and writes to the packs a tombstone of file whose generation is higher by
// generationOffset. It has no MAC, like that of a delete which an earlier release ordered.
func (c testCluster) forgeTombstones(file clustertest.File, generationOffset uint64, peers []string) {
	c.T.Helper()
	fileID, err := hex.DecodeString(file.FileID)
	c.Require(err)
	location, err := wire.Lookup.Call(c.T.Context(), c.Client().GetLeader(wire.GetShardGroup(0)), &wire.LookupRequest{FileId: fileID})
	c.Require(err)
	tombstone := &wire.FileEntry{FileId: fileID, Generation: location.File.Generation + generationOffset}
	c.killHolders(peers)
	for _, name := range peers {
		store, err := pack.Open(c.GetNode(name).DataDirectory, pack.Options{})
		c.Require(err)
		c.Require(store.Remove(&wire.RemoveRequest{VolumeId: location.VolumeId, Files: []*wire.FileEntry{tombstone}}))
		store.Close()
	}
}

func addTwoPeers(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(8) }

func TestForgedTombstonesDoNotDeleteFileOfBackup(t *testing.T) {
	for name, test := range map[string]struct {
		holderCount      int
		generationOffset uint64
	}{
		"other peers": {}, "other peers with a later generation": {generationOffset: 1},
		"two of six holders": {holderCount: 2}, "five of six holders": {holderCount: 5},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, addTwoPeers)
			file, holders := c.uploadToAll(clustertest.MakeContent(1000))
			backupPath := c.takeBackup()
			lyingPeers, honestHolders := c.listOtherPeers(holders), holders
			if test.holderCount > 0 {
				lyingPeers, honestHolders = holders[:test.holderCount], holders[test.holderCount:]
			}
			c.forgeTombstones(file, test.generationOffset, lyingPeers)
			c.restoreBackup(backupPath, lyingPeers...)
			if report := c.runRecoverWithAnyExitCode(); report.DeletedFiles != 0 || report.KeptFiles != 1 || report.FirstKeptFiles[0].FileID != file.FileID {
				t.Fatalf("recover reported %+v; expected the file as kept", report)
			}
			c.waitUntilReadable(file)
			if copies := c.ListDiskCopies(file); len(copies) < len(honestHolders) {
				t.Fatalf("the copies are on %v; expected %v", copies, honestHolders)
			}
		})
	}
}

func TestForgedTombstonesDoNotDeleteForgottenFile(t *testing.T) {
	c := startCluster(t, addTwoPeers)
	backupPath := c.takeBackup()
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	lyingPeers := c.listOtherPeers(holders)
	c.forgeTombstones(file, 0, lyingPeers)
	c.restoreBackup(backupPath, lyingPeers...)
	if report := c.runRecover(cliutil.ExitSuccess); report.RecoveredFiles != 1 || report.KeptFiles != 1 {
		t.Fatalf("recover reported %+v; expected the file as recovered and kept", report)
	}
	c.waitUntilReadable(file)
	c.WaitForHolders(file, "online", len(holders))
}

// Every recorded holder lies, and the peer that the file has moved to is offline.
func TestForgedTombstonesOfAllRecordedHoldersRemoveNoOtherCopy(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(9), 3
	})
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	backupPath := c.takeBackup()
	c.RequireCommand(cliutil.ExitSuccess, "peer", "leave", "--data-directory", c.GetNode(holders[0]).DataDirectory)
	var destinations []string
	c.WaitUntil(func() error {
		destinations = slices.DeleteFunc(c.ListDiskCopies(file), func(name string) bool { return slices.Contains(holders, name) })
		if len(destinations) == 0 {
			return errors.New("the file has not moved")
		}
		return nil
	})
	c.ApplyToNodes(c.KillNode, destinations...)
	c.forgeTombstones(file, 0, holders)
	c.restoreBackup(backupPath, holders...)
	c.runRecoverWithAnyExitCode()
	c.ApplyToNodes(c.StartNode, destinations...)
	c.waitForRunningPeers()
	c.runRecoverWithAnyExitCode("--min-copies", "1")
	c.waitUntilReadable(file)
}

func TestRecoverRepeatsDeleteOfEarlierReleaseThatLeftNoCopy(t *testing.T) {
	c := startCluster(t, nil)
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	backupPath := c.takeBackup()
	c.forgeTombstones(file, 0, holders)
	c.restoreBackup(backupPath, holders...)
	if report := c.runRecover(cliutil.ExitSuccess); report.DeletedFiles != 1 || report.KeptFiles != 0 {
		t.Fatalf("recover reported %+v; expected one deleted file", report)
	}
	c.WaitUntil(func() error {
		if code := c.WaitForAnswer(0, http.MethodGet, getFilePath(file), nil).StatusCode; code != http.StatusNotFound {
			return fmt.Errorf("the read has status %d", code)
		}
		return nil
	})
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "fsck")
	c.uploadToAll(file.Content)
	c.waitUntilReadable(file)
}

// This evidence equals that of five forging holders.
func TestRecoverRepeatsDeleteOfEarlierReleaseThatHolderMissed(t *testing.T) {
	c := startCluster(t, nil)
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	backupPath := c.takeBackup()
	c.forgeTombstones(file, 0, holders[1:])
	c.restoreBackup(backupPath, holders[1:]...)
	var symptom error
	if report := c.runRecoverWithAnyExitCode(); report.KeptFiles > 0 {
		symptom = errors.New("recover keeps the deleted file")
	}
	testutil.ExpectFailure(t, "a delete of an earlier release that a holder missed", symptom)
}
