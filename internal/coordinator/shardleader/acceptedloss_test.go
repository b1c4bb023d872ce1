package shardleader

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (s *simulation) moveAllCopies(file *simulatedFile) {
	s.t.Helper()
	holders := s.listDiskCopies(file)
	s.setLeaving(true, holders...)
	if time.Sleep(policyDay); slices.ContainsFunc(s.listDiskCopies(file), func(peerID uint64) bool { return slices.Contains(holders, peerID) }) {
		s.t.Fatalf("peers %v have copies; expected none of %v", s.listDiskCopies(file), holders)
	}
}

// saveShard returns the shard's state, and starts another term.
func (s *simulation) saveShard() []byte {
	s.stopLeader()
	defer s.startLeader()
	return slices.Clone(s.group.batch.Repr())
}

// loadShard replaces the shard's state with the result of saveShard. The leader must be stopped.
func (s *simulation) loadShard(backup []byte) {
	saved := s.db.NewBatch()
	s.require(saved.SetRepr(backup))
	s.group = &memoryGroup{shard: catalog.NewShard(), batch: s.db.NewIndexedBatch()}
	s.require(s.group.batch.Apply(saved, nil))
	s.require(s.group.shard.Load(s.group.batch))
}

// acceptLoss continues from backup in the next epoch, while offlineIDs are offline.
func (s *simulation) acceptLoss(backup []byte, offlineIDs ...uint64) {
	epoch := s.group.shard.GetMeta().Epoch + 1
	s.stopLeader()
	s.setOnline(false, offlineIDs...)
	s.loadShard(backup)
	s.require(catalog.RestoreShard(s.group.batch, epoch, time.Now()))
	s.require(s.group.shard.Load(s.group.batch))
	s.startLeader()
}

func TestUnrecordedCopiesOutlastAcceptedLoss(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 1}, func(s *simulation) {
		recorded := s.uploadFiles(1, smallFileSize)[0]
		var backup []byte
		s.require(s.group.View(func(pebble.Reader) error { backup = slices.Clone(s.group.batch.Repr()); return nil }))
		// The first shares the recorded file's volume, and the second has one that the backup lacks.
		lost := append(s.uploadFiles(1, smallFileSize), s.uploadFiles(1, volumeFileSize)...)
		s.acceptLoss(backup)
		s.setLeaving(true, s.listDiskCopies(recorded)...)
		time.Sleep(policyDay)
		s.requireReadable(3, lost...)
	})
}

func TestRepairPassesOverHoldersWithTombstones(t *testing.T) {
	runSimulation(t, layout{peerCount: 18, groupCount: 3, target: 8, spare: 1}, func(s *simulation) {
		// The second file keeps the holders from being dropped as empty.
		file := s.uploadFiles(2, smallFileSize)[0]
		s.editPeers(func(peer *mockPeer) { peer.getPack(file.volumeID).removeFile(0, file.generation, "") }, s.listDiskCopies(file)[1:]...)
		s.acceptLoss(s.saveShard())
		time.Sleep(5 * time.Minute)
		s.requireReadable(3, file)
	})
}

func TestFileWhoseDeleteWasLostCanBeUploadedToOtherPeers(t *testing.T) {
	runSimulation(t, layout{peerCount: 12, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		file := s.uploadFiles(2, smallFileSize)[0]
		refusingIDs := s.listDiskCopies(file)
		s.editPeers(func(peer *mockPeer) { peer.getPack(file.volumeID).removeFile(0, file.generation, "") }, refusingIDs...)
		s.acceptLoss(s.saveShard())
		time.Sleep(time.Minute)
		request := &wire.BeginUploadRequest{FileId: file.id, SealedSize: smallFileSize, FailedPeerIds: refusingIDs}
		response, err := s.leader.Load().BeginUpload(s.t.Context(), request)
		s.require(err)
		file.placements = nil
		for _, target := range response.Targets {
			s.withLock(func() { s.appendFile(target.PeerId, file.volumeID, target.Placement, file.generation, false) })
			file.placements = append(file.placements, target.Placement)
		}
		s.require(s.commitFile(file))
		s.requireReadable(3, file)
	})
}

func TestUnrecordedCopyOutlastsIncompleteInventory(t *testing.T) {
	runSimulation(t, layout{24, 6, 4, 1}, func(s *simulation) {
		recorded := s.uploadFiles(1, smallFileSize)[0]
		var backup []byte
		s.require(s.group.View(func(pebble.Reader) error { backup = slices.Clone(s.group.batch.Repr()); return nil }))
		lost, holderID := s.uploadFiles(1, smallFileSize)[0], s.listDiskCopies(recorded)[0]
		s.editPeers(func(peer *mockPeer) { peer.hasReadErrors = true }, holderID)
		s.acceptLoss(backup)
		s.setLeaving(true, holderID)
		if time.Sleep(policyDay); !slices.Contains(s.listDiskCopies(lost), holderID) {
			s.t.Errorf("peer %d dropped the unrecorded copy that its incomplete inventory omitted", holderID)
		}
	})
}

func TestFileThatAllOtherPeersRefuseGetsReplacement(t *testing.T) {
	runSimulation(t, layout{peerCount: 3, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		file := s.uploadFiles(2, smallFileSize)[0]
		request := &wire.BeginReplacementRequest{VolumeId: file.volumeID, File: &wire.FileEntry{FileId: file.id, Generation: file.generation}}
		if _, err := s.leader.Load().BeginReplacement(s.t.Context(), request); link.GetCode(err) != link.CodeNotFound {
			s.t.Fatalf("BeginReplacement before the loss returned %v; expected CodeNotFound", err)
		}
		s.editPeers(func(peer *mockPeer) { peer.getPack(file.volumeID).removeFile(0, file.generation, "") }, 2, 3)
		s.acceptLoss(s.saveShard())
		time.Sleep(time.Minute)
		// The first replacement is abandoned, as by an interrupted recover.
		for _, uploadDelay := range []time.Duration{policyDay, 0} {
			_, err := s.leader.Load().BeginReplacement(s.t.Context(), request)
			s.require(err)
			time.Sleep(uploadDelay)
			s.requireReadable(1, file)
		}
		response, err := s.leader.Load().BeginUpload(s.t.Context(), &wire.BeginUploadRequest{FileId: file.id, SealedSize: smallFileSize})
		s.require(err)
		file.volumeID, file.generation, file.placements = response.VolumeId, response.Generation, nil
		for _, target := range response.Targets {
			s.withLock(func() { s.appendFile(target.PeerId, file.volumeID, target.Placement, file.generation, false) })
			file.placements = append(file.placements, target.Placement)
		}
		s.require(s.commitFile(file))
		s.requireReadable(3, file)
	})
}

func TestRepairRestoresCopiesOnOnlyPeersThatHaveTombstones(t *testing.T) {
	var symptom error
	runSimulation(t, layout{peerCount: 3, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		file := s.uploadFiles(2, smallFileSize)[0]
		s.editPeers(func(peer *mockPeer) { peer.getPack(file.volumeID).removeFile(0, file.generation, "") }, 2, 3)
		s.acceptLoss(s.saveShard())
		time.Sleep(2 * policyDay)
		if s.requireReadable(1, file); len(s.listReadableCopies(file)) < 3 {
			symptom = fmt.Errorf("after two days the file is on peers %v; expected all 3", s.listReadableCopies(file))
		}
	})
	testutil.ExpectFailure(t, "peers that removed a file in the lost time refuse a new copy of it until recover runs", symptom)
}
