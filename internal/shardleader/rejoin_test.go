package shardleader

import (
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/seqset"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

func TestReturningHoldersAreDroppedWhileTheVolumeChanges(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 0}, func(s *simulation) {
		files := s.uploadFiles(400, smallFileSize)
		kept := files[0]
		var expired []uint64
		for range 3 {
			expired = append(expired, s.listReadableCopies(kept)[0])
			s.setOnline(false, expired...)
			time.Sleep(4 * policyDay)
		}
		s.setOnline(true, expired...)
		for _, file := range files[1:] {
			s.require(s.deleteFile(file))
			time.Sleep(10 * time.Millisecond)
		}
		copies := s.listDiskCopies(kept)
		if len(copies) != 3 || slices.ContainsFunc(copies, func(peerID uint64) bool { return slices.Contains(expired, peerID) }) {
			s.t.Fatalf("copies are on %v; expected 3, and none on the returning holders %v", copies, expired)
		}
	})
}

func TestReturningHolderKeepsOnlyTheFilesThatNeedIt(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 0}, func(s *simulation) {
		files := s.uploadFiles(3, smallFileSize)
		returning := s.listReadableCopies(files[0])[0]
		s.setOnline(false, returning)
		time.Sleep(4 * policyDay)
		s.requireReadable(3, files...)

		// One holder loses the last file and refuses writes, so that file needs the returning copy for its third group.
		needy := files[2]
		s.editPeers(func(peer *mockPeer) {
			pack := peer.getPack(needy.volumeID)
			pack.files, pack.removed = pack.files.Subtract(seqset.Of(needy.generation)), seqset.Of(needy.generation)
			peer.inventoryVersion++
		}, s.listReadableCopies(needy)[0])
		time.Sleep(policyHour)

		// An order without an answer may still arrive, so its copies must not count meanwhile.
		s.editPeers(func(peer *mockPeer) { peer.refusesOrders = true }, returning)
		s.setOnline(true, returning)
		time.Sleep(policyHour)
		for _, file := range files {
			if hasFile := s.leader.Load().Shard.GetVolume(file.volumeID).FindPeer(returning).HasFile(file.generation); hasFile != (file == needy) {
				s.t.Fatalf("peer %d's copy of generation %d counts: %v; expected only generation %d to count", returning, file.generation, hasFile, needy.generation)
			}
		}
		s.editPeers(func(peer *mockPeer) { peer.refusesOrders = false }, returning)
		time.Sleep(2 * policyHour)
		for _, file := range files {
			if copies := s.listDiskCopies(file); len(copies) != 3 || slices.Contains(copies, returning) != (file == needy) {
				s.t.Fatalf("generation %d is on %v; expected 3 copies, and peer %d to keep only generation %d", file.generation, copies, returning, needy.generation)
			}
		}
		s.requireAccurateCatalog(files...)

		// The file is at the limit with the returning copy, so uploading it again must not write to the holder that lacks it.
		answer, err := s.leader.Load().BeginUpload(s.t.Context(), &wire.BeginUploadRequest{FileId: needy.id, SealedSize: smallFileSize})
		s.require(err)
		if len(answer.Targets) != 3 || slices.ContainsFunc(answer.Targets, func(target *wire.UploadTarget) bool {
			return !target.HasCopy || target.PeerId == returning && !target.VerifyOnly
		}) {
			s.t.Fatalf("a repeated upload got targets %v; expected the three copies, and no write to peer %d", answer.Targets, returning)
		}
	})
}

func TestFailingHolderDoesNotDelayOthersRemovals(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 0}, func(s *simulation) {
		files := s.uploadFiles(3, smallFileSize)
		failing := s.listDiskCopies(files[0])[0]
		s.editPeers(func(peer *mockPeer) { peer.refusesOrders = true }, failing)
		s.require(s.deleteFile(files[0]))
		time.Sleep(40 * time.Second)
		s.require(s.deleteFile(files[1]))
		time.Sleep(time.Second)
		if copies := s.listDiskCopies(files[1]); !slices.Equal(copies, []uint64{failing}) {
			s.t.Fatalf("a deleted file is on %v; expected only the failing peer %d", copies, failing)
		}
	})
}

func TestOnlyOneReturningHolderIsKeptForGroupSpread(t *testing.T) {
	runSimulation(t, layout{18, 3, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		returning, holders := s.listGroup(2), s.listReadableCopies(file)
		returning = append(returning, holders[slices.IndexFunc(holders, func(peerID uint64) bool { return !slices.Contains(returning, peerID) })])
		s.setOnline(false, returning...)
		time.Sleep(4 * policyDay)
		s.requireReadable(3, file)
		s.setOnline(true, returning...)
		time.Sleep(policyDay)
		if copies := s.listDiskCopies(file); len(copies) != 4 || s.countGroups(copies) != 3 {
			s.t.Fatalf("copies are on %v; expected the three active holders and the one that adds a third group", copies)
		}
		s.requireAccurateCatalog(file)
	})
}

func TestOnlyReachableCopyStaysOverTheLimit(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		returning := s.listReadableCopies(file)[0]
		s.setOnline(false, returning)
		time.Sleep(4 * policyDay)
		others := s.listReadableCopies(file)
		s.setOnline(false, others...)
		s.setOnline(true, returning)
		time.Sleep(policyDay)
		if copies := s.listReadableCopies(file); !slices.Equal(copies, []uint64{returning}) || s.getStatus().OverLimitFiles != 1 {
			s.t.Fatalf("readable copies are on %v and status is %v; expected peer %d, reported as over the limit", copies, s.getStatus(), returning)
		}
		s.setOnline(true, others[0])
		time.Sleep(policyHour)
		if copies := s.listDiskCopies(file); slices.Contains(copies, returning) || s.getStatus().OverLimitFiles != 0 {
			s.t.Fatalf("copies are on %v and status is %v; expected peer %d to be dropped", copies, s.getStatus(), returning)
		}
	})
}
