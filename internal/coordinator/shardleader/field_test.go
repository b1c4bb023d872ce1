package shardleader

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// replayHours sets each peer's presence once per policy hour, and calls check, if not nil, at the end of each hour.
func (s *simulation) replayHours(hourCount int, isOnline func(peerIndex, hour int) bool, check func()) {
	for hour := range hourCount {
		for index := range s.peers {
			s.setOnline(isOnline(index, hour), uint64(index+1))
		}
		time.Sleep(policyHour)
		if check != nil {
			check()
		}
	}
}

func (s *simulation) getAvailability(peerID uint64) (availability float64) {
	s.peerTable.Read(func(table *peertable.Table) {
		availability = table.Population.GetAvailability(table.Find(peerID).Index)
	})
	return availability
}

func TestNightlyDepartureCopiesOnlyFilesBelowFloor(t *testing.T) {
	runSimulation(t, layout{100, 6, 8, 4}, func(s *simulation) {
		files := s.uploadFiles(300, volumeFileSize)
		departed := s.ListOnlinePeers()[:20]
		s.setOnline(false, departed...)
		atFloor := slices.DeleteFunc(slices.Clone(files), func(file *simulatedFile) bool { return len(s.listReadableCopies(file)) < 3 })
		time.Sleep(14 * policyHour)
		for _, file := range atFloor {
			if copies := s.listDiskCopies(file); len(copies) != 8 {
				s.t.Fatalf("a file at or above floor is on %v", copies)
			}
		}
		if limit := int64(3 * (len(files) - len(atFloor)) * volumeFileSize); s.getCopiedBytes() > limit {
			s.t.Fatalf("%d bytes were copied; expected at most %d", s.getCopiedBytes(), limit)
		}
		s.setOnline(true, departed...)
		time.Sleep(time.Second)
		if histogram := s.getStatus().FilesByReachableCopies; slices.Max(histogram[:8]) > 0 {
			s.t.Fatalf("files by reachable copies are %v; expected all to have at least 8", histogram)
		}
	})
}

func TestRepairSettlesUnderDailyPattern(t *testing.T) {
	runSimulation(t, layout{60, 6, 8, 4}, func(s *simulation) {
		s.uploadFiles(100, volumeFileSize)
		random := rand.New(rand.NewPCG(1, 1))
		starts := make([]int, len(s.peers))
		for index := range starts {
			starts[index] = index%6*4 + random.IntN(4)
		}
		var dailyBytes []int64
		for range 14 {
			before := s.getCopiedBytes()
			s.replayHours(24, func(index, hour int) bool { return (hour+starts[index])%24 < 10 }, nil)
			dailyBytes = append(dailyBytes, s.getCopiedBytes()-before)
		}
		s.t.Logf("repair bytes per day: %v", dailyBytes)
		if dailyBytes[0] == 0 || slices.Max(dailyBytes[11:]) > dailyBytes[0]/20 {
			s.t.Fatal("expected repair on the first day, and at most 5% of it on each of the last three")
		}
	})
}

func TestReturningHolderIsKeptWhileAnotherLeaves(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 2}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		var absent []uint64
		for range 3 {
			absent = append(absent, s.listReadableCopies(file)[0])
			s.setOnline(false, absent...)
			time.Sleep(4 * policyDay)
		}
		s.setOnline(false, s.listReadableCopies(file)[0])
		s.setOnline(true, absent[0])
		before := s.listDiskCopies(file)
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			s.requireReadable(3, file)
		}
		after := s.listDiskCopies(file)
		if slices.ContainsFunc(before, func(peerID uint64) bool { return !slices.Contains(after, peerID) }) || s.getStatus().OverLimitFiles != 0 {
			s.t.Fatalf("copies were on %v and are on %v; status is %v", before, after, s.getStatus())
		}
	})
}

func TestSpreadRecoversAfterRepairWithTwoGroups(t *testing.T) {
	for name, isWiped := range map[string]bool{"copies return": false, "copies are lost": true} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{18, 3, 3, 4}, func(s *simulation) {
				files := s.uploadFiles(20, volumeFileSize)
				s.setOnline(false, s.listGroup(2)...)
				time.Sleep(4 * policyDay)
				s.requireReadable(3, files...)
				if isWiped {
					s.loseCopies(true, s.listGroup(2)...)
				}
				s.setOnline(true, s.listGroup(2)...)
				// A file at floor may not be copied, so lost copies are replaced when a holder next leaves.
				for group := 0; isWiped && group < 2; group++ {
					s.setOnline(false, s.listGroup(group)...)
					time.Sleep(14 * policyHour)
					s.setOnline(true, s.listGroup(group)...)
				}
				time.Sleep(policyHour)
				for _, file := range files {
					if copies := s.listReadableCopies(file); s.countGroups(copies) != 3 || len(copies) > s.settings.GetCopyLimit() {
						s.t.Fatalf("copies are on %v; expected three groups, within the copy limit", copies)
					}
				}
				s.requireAccurateCatalog(files...)
			})
		})
	}
}

func TestAlwaysOnPeersGetBoundedShare(t *testing.T) {
	runSimulation(t, layout{100, 6, 8, 4}, func(s *simulation) {
		const alwaysOnCount, maxByteShare, maxReadShare = 5, 0.16, 0.30
		isOnline := func(index, hour int) bool { return index < alwaysOnCount || (hour+index%6*4+index/6%3)%24 < 12 }
		s.replayHours(4*24, isOnline, nil)
		var files []*simulatedFile
		s.replayHours(24, isOnline, func() { files = append(files, s.uploadFiles(25, volumeFileSize)...) })
		computeShare := func(peerIDs []uint64) float64 {
			count, _ := slices.BinarySearch(peerIDs, alwaysOnCount+1)
			return float64(count) / float64(max(1, len(peerIDs))) / float64(len(files))
		}
		// The read share is that of reads which are spread evenly over a file's online holders.
		var byteShare, readShare float64
		s.replayHours(24, isOnline, func() {
			for _, file := range files {
				byteShare += computeShare(s.listDiskCopies(file)) / 24
				readShare += computeShare(s.listReadableCopies(file)) / 24
			}
		})
		s.t.Logf("5%% of peers have %.3f of the bytes and %.3f of the reads", byteShare, readShare)
		if byteShare > maxByteShare || readShare > maxReadShare {
			s.t.Fatalf("expected at most %v of the bytes and %v of the reads", maxByteShare, maxReadShare)
		}
	})
}

func TestPausedUploadIsRefusedOrReadable(t *testing.T) {
	runSimulation(t, layout{12, 6, 8, 4}, func(s *simulation) {
		renewed, err := s.storeFile(nil, smallFileSize, 8)
		s.require(err)
		paused, err := s.storeFile(nil, smallFileSize, 8)
		s.require(err)
		for range 2 * uploadTimeout / wire.UploadRenewInterval {
			time.Sleep(wire.UploadRenewInterval)
			s.renewUpload(renewed)
		}
		if err := s.commitFile(paused); link.GetCode(err) != link.CodeAborted || len(s.listDiskCopies(paused)) != 0 {
			s.t.Fatalf("the late commit returned %v, with copies on %v; expected an abort and no copy", err, s.listDiskCopies(paused))
		}
		s.require(s.commitFile(renewed))
		retried, err := s.storeFile(paused.id, smallFileSize, 8)
		s.require(err)
		s.require(s.commitFile(retried))
		time.Sleep(2 * uploadTimeout)
		s.requireReadable(8, renewed, retried)
	})
}

func TestFailedOrEmptyShardDeletesNothing(t *testing.T) {
	runSimulation(t, layout{12, 6, 8, 4}, func(s *simulation) {
		files := s.uploadFiles(20, smallFileSize)
		pending, err := s.storeFile(nil, smallFileSize, 8)
		s.require(err)
		files = append(files, pending)
		s.group.hasFault.Store(true)
		time.Sleep(2 * uploadTimeout)
		s.requireReadable(8, files...)
		s.stopLeader()
		s.createShard()
		s.startLeader()
		time.Sleep(2 * uploadTimeout)
		s.requireReadable(8, files...)
	})
}

// A peer that declares no network gets the prefix of its address as one.
func TestSwappedAddressesKeepHistoryAndCopyNothing(t *testing.T) {
	runSimulation(t, layout{12, 6, 8, 4}, func(s *simulation) {
		files := s.uploadFiles(20, volumeFileSize)
		s.replayHours(3*24, func(index, hour int) bool { return index != 1 || hour%24 >= 18 }, nil)
		before := [2]float64{s.getAvailability(1), s.getAvailability(2)}
		s.editPeers(func(peer *mockPeer) {
			peer.spec.Network = map[uint64]string{1: "network1", 2: "network0"}[peer.id]
			peer.connectionID++
		}, 1, 2)
		time.Sleep(200 * time.Millisecond)
		after := [2]float64{s.getAvailability(1), s.getAvailability(2)}
		if before[0] < before[1]+0.2 || after[0] < before[0]-0.05 || after[1] > before[1]+0.05 {
			s.t.Fatalf("availabilities were %v and are %v", before, after)
		}
		time.Sleep(policyDay)
		s.requireReadable(8, files...)
		s.requireAccurateCatalog(files...)
		if copied := s.getCopiedBytes(); copied != 0 {
			s.t.Fatalf("%d bytes were copied", copied)
		}
	})
}

func TestRegionalOutageWritesOffNoCopy(t *testing.T) {
	runSimulation(t, layout{40, 4, 8, 4}, func(s *simulation) {
		files := s.uploadFiles(60, volumeFileSize)
		s.withLock(func() {
			s.onDrop = func(peer *mockPeer, volumeID uint64) { s.t.Errorf("peer %d dropped volume %x", peer.id, volumeID) }
		})
		s.replayHours(7*24, func(index, hour int) bool { return index%4 != 0 || hour%8 >= 4 }, func() {
			s.requireReadable(1, files...)
			s.requireAccurateCatalog(files...)
		})
		if counted := s.getStatus().CountedCopies; counted < int64(8*len(files)) {
			s.t.Fatalf("%d copies are counted; expected at least %d", counted, 8*len(files))
		}
	})
}
