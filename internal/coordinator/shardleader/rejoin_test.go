package shardleader

import (
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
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

func TestReturningCopyReplacesEmptySlot(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 0}, func(s *simulation) {
		files := s.uploadFiles(3, smallFileSize)
		returning := s.listReadableCopies(files[0])[0]
		s.setOnline(false, returning)
		time.Sleep(4 * policyDay)
		s.requireReadable(3, files...)

		// One holder loses the last file and refuses writes, so that file needs the returning copy for its third group.
		dependent := files[2]
		s.editPeers(func(peer *mockPeer) {
			pack := peer.getPack(dependent.volumeID)
			pack.files, pack.removed = pack.files.Subtract(seqset.Of(dependent.generation)), seqset.Of(dependent.generation)
			peer.inventoryVersion++
		}, s.listReadableCopies(dependent)[0])
		time.Sleep(policyHour)

		s.setOnline(true, returning)
		time.Sleep(2 * policyHour)
		for _, file := range files {
			if copies := s.listDiskCopies(file); len(copies) != 3 || file == dependent && !slices.Contains(copies, returning) {
				s.t.Fatalf("generation %d is on %v; expected 3 copies, and peer %d to keep generation %d", file.generation, copies, returning, dependent.generation)
			}
		}
		s.requireAccurateCatalog(files...)

		// The file is at the limit with the returning copy, so uploading it again must not write to the holder that lacks it.
		answer, err := s.leader.Load().BeginUpload(s.t.Context(), &wire.BeginUploadRequest{FileId: dependent.id, SealedSize: smallFileSize})
		s.require(err)
		if len(answer.Targets) != 3 || slices.ContainsFunc(answer.Targets, func(target *wire.UploadTarget) bool {
			return !target.HasCopy
		}) {
			s.t.Fatalf("a repeated upload got targets %v; expected the three copies", answer.Targets)
		}
	})
}

func TestFailingHolderDoesNotDelayOthersRemovals(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 0}, func(s *simulation) {
		files := s.uploadFiles(3, smallFileSize)
		failing := s.listDiskCopies(files[0])[0]
		s.editPeers(func(peer *mockPeer) { peer.refusesRequests = true }, failing)
		s.require(s.deleteFile(files[0]))
		time.Sleep(40 * time.Second)
		s.require(s.deleteFile(files[1]))
		time.Sleep(time.Second)
		if copies := s.listDiskCopies(files[1]); !slices.Equal(copies, []uint64{failing}) {
			s.t.Fatalf("a deleted file is on %v; expected only the failing peer %d", copies, failing)
		}
	})
}

func TestGroupSpreadDecidesWhichCopyGoes(t *testing.T) {
	runSimulation(t, layout{18, 3, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		returning, holders := s.listGroup(2), s.listReadableCopies(file)
		returning = append(returning, holders[slices.IndexFunc(holders, func(peerID uint64) bool { return !slices.Contains(returning, peerID) })])
		s.setOnline(false, returning...)
		time.Sleep(4 * policyDay)
		s.requireReadable(3, file)
		s.setOnline(true, returning...)
		time.Sleep(policyDay)
		if copies := s.listDiskCopies(file); len(copies) != 3 || s.countGroups(copies) != 3 {
			s.t.Fatalf("copies are on %v; expected 3 in three groups", copies)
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
		report, err := s.leader.Load().CheckShard(s.t.Context(), &wire.CheckShardRequest{MaxFindings: 10})
		if s.require(err); report.ProblemCounts[wire.ProblemOverLimit] != 1 {
			s.t.Fatalf("fsck reports %v; expected one file with the problem %s", report, wire.ProblemOverLimit)
		}
		s.setOnline(true, others[0])
		time.Sleep(policyHour)
		if copies := s.listDiskCopies(file); len(copies) != 3 || s.getStatus().OverLimitFiles != 0 {
			s.t.Fatalf("copies are on %v and status is %v; expected 3 copies", copies, s.getStatus())
		}
	})
}

func TestExpiredThirdGroupRegainsItsSlot(t *testing.T) {
	runSimulation(t, layout{24, 3, 3, 1}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		s.setOnline(false, s.listGroup(2)...)
		time.Sleep(4 * policyDay)
		s.requireReadable(3, file)

		// One reachable copy lets repair use the last slot. The departed holders then expire, and return first.
		departed := s.listReadableCopies(file)[1:]
		s.setOnline(false, departed...)
		time.Sleep(5 * policyDay)
		s.requireReadable(3, file)
		s.setOnline(true, departed...)
		time.Sleep(policyHour)
		s.setOnline(true, s.listGroup(2)...)
		time.Sleep(policyHour)
		if copies := s.listDiskCopies(file); len(copies) != 4 || s.countGroups(copies) != 3 {
			s.t.Fatalf("copies are on %v; expected 4 in three groups", copies)
		}
	})
}

func TestResumedUploadCountsPendingCopyOfRejoiningHolder(t *testing.T) {
	runSimulation(t, layout{24, 12, 3, 0}, func(s *simulation) {
		pending, err := s.storeFile(nil, smallFileSize, 1)
		s.require(err)
		returning := s.listDiskCopies(pending)[0]
		s.setOnline(false, returning)
		for range 4 * 24 {
			time.Sleep(policyHour)
			_, err = s.storeFile(pending.id, smallFileSize, 0)
		}
		s.require(err)
		s.editPeers(func(peer *mockPeer) { peer.refusesRequests = true }, returning)
		s.setOnline(true, returning)
		for _, delay := range []time.Duration{time.Millisecond, policyHour} {
			time.Sleep(delay)
			if _, err := s.storeFile(pending.id, smallFileSize, 3); len(s.listDiskCopies(pending)) > 3 {
				s.t.Fatalf("the upload returned %v and left copies on %v; expected at most 3", err, s.listDiskCopies(pending))
			}
		}
		s.editPeers(func(peer *mockPeer) { peer.refusesRequests = false }, returning)
		var resumed *simulatedFile
		for range 24 {
			time.Sleep(policyHour)
			resumed, err = s.storeFile(pending.id, smallFileSize, 3)
		}
		s.require(err)
		s.require(s.commitFile(resumed))
		if copies := s.listDiskCopies(resumed); len(copies) != 3 {
			s.t.Fatalf("copies are on %v; expected 3", copies)
		}
	})
}

func TestTwoExpiredGroupsRegainTheirSlots(t *testing.T) {
	runSimulation(t, layout{24, 3, 3, 2}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		absent := slices.Concat(s.listGroup(1), s.listGroup(2))
		s.setOnline(false, absent...)
		time.Sleep(4 * policyDay)
		s.requireReadable(3, file)
		departed := s.listReadableCopies(file)[1:]
		s.setOnline(false, departed...)
		time.Sleep(5 * policyDay)
		s.requireReadable(3, file)
		s.setOnline(true, departed...)
		time.Sleep(policyHour)
		s.setOnline(true, absent...)
		time.Sleep(policyHour)
		if copies := s.listDiskCopies(file); len(copies) != 5 || s.countGroups(copies) != 3 {
			s.t.Fatalf("copies are on %v; expected 5 in three groups", copies)
		}
	})
}

func TestWriteDelayedPastRejoinStaysWithinLimit(t *testing.T) {
	runSimulation(t, layout{24, 12, 3, 0}, func(s *simulation) {
		files := s.uploadFiles(2, smallFileSize)
		delayed, retained := files[0], files[1]
		returning := s.listReadableCopies(delayed)[0]
		placement := s.group.shard.GetVolume(delayed.volumeID).FindPeer(returning).Placement
		s.setRefusesWrites(true, returning)
		s.loseFile(true, delayed, returning)
		time.Sleep(policyHour)
		s.setOnline(false, returning)
		time.Sleep(4 * policyDay)
		s.requireReadable(3, files...)

		// The other file needs the returning copy, so no drop of the holder fences its earlier placement.
		lacking := s.listReadableCopies(retained)[0]
		s.setRefusesWrites(true, lacking)
		s.loseFile(true, retained, lacking)
		time.Sleep(policyHour)
		s.setRefusesWrites(false, returning)
		s.setOnline(true, returning)
		time.Sleep(2 * policyHour)
		s.requireReadable(3, files...)

		s.withLock(func() { s.appendFile(returning, delayed.volumeID, placement, delayed.generation, false) })
		time.Sleep(2 * policyHour)
		if copies := s.listDiskCopies(delayed); len(copies) != 3 {
			s.t.Fatalf("a write under placement %d, from before the expiry, left copies on %v; expected 3", placement, copies)
		}
	})
}
