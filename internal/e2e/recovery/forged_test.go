//go:build unix

package recovery

import (
	"encoding/hex"
	"fmt"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/clustertest"
	"github.com/selwyn-commons/holdfast/internal/localcluster"
	"github.com/selwyn-commons/holdfast/internal/pack"
	"github.com/selwyn-commons/holdfast/internal/testutil"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// forgeTombstones stops peers, and writes to their packs a tombstone of file whose generation is higher by generationOffset.
func (c testCluster) forgeTombstones(file clustertest.File, generationOffset uint64, peers []string) {
	c.T.Helper()
	fileID, err := hex.DecodeString(file.FileID)
	c.Require(err)
	location, err := wire.Lookup.Call(c.T.Context(), c.Client().GetLeader(wire.GetShardGroup(0)), &wire.LookupRequest{FileId: fileID})
	c.Require(err)
	tombstone := &wire.FileEntry{FileId: fileID, Generation: location.File.Generation + generationOffset}
	c.ApplyToNodes(c.KillNode, peers...)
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
		areHolders       bool
		generationOffset uint64
	}{"other peers": {}, "other peers with a later generation": {generationOffset: 1}, "two of six holders": {areHolders: true}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, addTwoPeers)
			file, holders := c.uploadToAll(clustertest.MakeContent(1000))
			backupPath := c.takeBackup()
			lyingPeers, honestHolders := c.listOtherPeers(holders), holders
			if test.areHolders {
				lyingPeers, honestHolders = holders[:2], holders[2:]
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
	var symptom error
	if report := c.runRecoverWithAnyExitCode(); report.RecoveredFiles == 0 {
		c.WaitForDiskCopies(file, 0)
		symptom = fmt.Errorf("the tombstones of %v removed the copies of %v", lyingPeers, holders)
	}
	testutil.ExpectFailure(t, "two peers forge tombstones", symptom)
}
