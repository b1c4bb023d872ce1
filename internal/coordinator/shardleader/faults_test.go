package shardleader

import (
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestReconnectStartsInventory(t *testing.T) {
	runSimulation(t, layout{8, 8, 8, 4}, func(s *simulation) {
		// Files of this size are too large for random audits to find the loss first.
		files := s.uploadFiles(1, 1<<40)
		time.Sleep(time.Second)
		s.loseCopies(false, 1)
		s.editPeers(func(peer *mockPeer) { peer.connectionID++ }, 1)
		time.Sleep(time.Second)
		s.requireAccurateCatalog(files...)
	})
}

func TestDamageFoundByScrubStopsCountingAndIsRepairedBelowFloor(t *testing.T) {
	runSimulation(t, layout{12, 6, 4, 4}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		holders := s.listDiskCopies(file)
		s.loseCopies(true, holders[0])
		time.Sleep(200 * time.Millisecond)
		s.requireAccurateCatalog(file)
		time.Sleep(policyDay)
		if copied := s.getCopiedBytes(); copied != 0 {
			s.t.Fatalf("%d bytes were copied for a file at floor", copied)
		}
		s.loseCopies(true, holders[1])
		time.Sleep(policyHour)
		s.requireReadable(3, file)
		s.requireAccurateCatalog(file)
	})
}

func TestFalseInventoryGainsNoCopyAndNoSlot(t *testing.T) {
	runSimulation(t, layout{12, 6, 3, 4}, func(s *simulation) {
		const faultyPeerID = 1
		s.setOnline(false, faultyPeerID)
		time.Sleep(time.Second)
		files := s.uploadFiles(40, volumeFileSize)
		s.editPeers(func(peer *mockPeer) {
			peer.claims = map[uint64]seqset.Set{}
			for _, file := range files {
				peer.claims[file.volumeID] = seqset.Range(0, seqset.MaxValue)
			}
		}, faultyPeerID)
		s.setOnline(true, faultyPeerID)
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			for _, file := range files {
				if s.group.shard.GetVolume(file.volumeID).FindPeer(faultyPeerID) != nil {
					s.t.Fatalf("peer %d became a holder of volume %x by listing it", faultyPeerID, file.volumeID)
				}
			}
		}
	})
}

func TestRestoredDiskCountsAgain(t *testing.T) {
	runSimulation(t, layout{8, 8, 8, 4}, func(s *simulation) {
		files := s.uploadFiles(30, smallFileSize)
		var backup mockPack
		s.withLock(func() { backup = *s.peers[0].packs[files[0].volumeID] })
		s.loseCopies(true, 1)
		time.Sleep(time.Minute)
		if s.group.shard.GetVolume(files[0].volumeID).FindPeer(1) != nil {
			s.t.Fatal("the empty holder kept its slot")
		}
		s.editPeers(func(peer *mockPeer) { peer.packs[files[0].volumeID] = &backup; peer.inventoryVersion++ }, 1)
		time.Sleep(time.Second)
		s.requireReadable(8, files...)
		s.requireAccurateCatalog(files...)
	})
}

// The peer answers pings, acknowledges writes and lists every file, but returns none of them.
func TestPeerThatFailsAuditsStopsCountingAndGetsNoVolumes(t *testing.T) {
	for name, code := range map[string]link.Code{"wrong bytes": link.CodeCorrupt, "not found": link.CodeNotFound, "error": link.CodeInternal} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{8, 8, 3, 4}, func(s *simulation) {
				files := s.uploadFiles(200, volumeFileSize)
				faultyPeerID := s.listDiskCopies(files[0])[0]
				s.editPeers(func(peer *mockPeer) { peer.readCode = code }, faultyPeerID)
				time.Sleep(5 * time.Minute)
				s.requireReadable(3, files...)
				if histogram := s.getStatus().FilesByReachableCopies; histogram[3] != int64(len(files)) {
					s.t.Fatalf("files by reachable copies are %v; expected all %d to have 3", histogram, len(files))
				}
				for _, file := range s.uploadFiles(50, volumeFileSize) {
					if slices.Contains(s.listDiskCopies(file), faultyPeerID) {
						s.t.Fatalf("peer %d received the new volume %x", faultyPeerID, file.volumeID)
					}
				}
			})
		})
	}
}

func TestOnlyPeerThatIgnoresReadsStopsCounting(t *testing.T) {
	for name, test := range map[string]struct {
		blockedMethods []uint16
		isRepaired     bool
	}{
		"ignored reads": {[]uint16{wire.Read.ID}, true},
		"busy uplink":   {nil, false},
		"stalled route": {[]uint16{wire.Read.ID, wire.Ping.ID}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{8, 8, 3, 4}, func(s *simulation) {
				files := s.uploadFiles(40, volumeFileSize)
				peerID := s.listDiskCopies(files[0])[0]
				s.editPeers(func(peer *mockPeer) { peer.blockedMethods, peer.blocksCopies = test.blockedMethods, true }, peerID)
				time.Sleep(10 * time.Minute)
				if copiedBytes := s.getCopiedBytes(); !test.isRepaired && copiedBytes != 0 {
					s.t.Fatalf("%d bytes were copied; expected no repair", copiedBytes)
				}
				for _, file := range files {
					others := slices.DeleteFunc(s.listDiskCopies(file), func(holderID uint64) bool { return holderID == peerID })
					if test.isRepaired && len(others) != 3 {
						s.t.Fatalf("volume %x is on %v besides peer %d; expected 3 peers", file.volumeID, others, peerID)
					}
				}
			})
		})
	}
}

func TestPeerIsTrustedAgainAfterPassingAudits(t *testing.T) {
	runSimulation(t, layout{4, 4, 4, 4}, func(s *simulation) {
		s.uploadFiles(10, volumeFileSize)
		for _, step := range []struct {
			code      link.Code
			reachable int
		}{{link.CodeInternal, 3}, {0, 4}} {
			s.editPeers(func(peer *mockPeer) { peer.readCode = step.code }, 1)
			time.Sleep(3 * time.Minute)
			if histogram := s.getStatus().FilesByReachableCopies; histogram[step.reachable] != 10 {
				s.t.Fatalf("files by reachable copies are %v; expected all to have %d", histogram, step.reachable)
			}
		}
	})
}

func TestHolderThatRefusesOrdersOrWritesDoesNotBlockRepair(t *testing.T) {
	for name, edit := range map[string]func(*mockPeer){
		"requests": func(peer *mockPeer) { peer.refusesRequests = true },
		"writes":   func(peer *mockPeer) { peer.refusesWrites = true },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{8, 8, 4, 4}, func(s *simulation) {
				files := s.uploadFiles(2, smallFileSize)
				holders := s.listDiskCopies(files[0])
				s.editPeers(func(peer *mockPeer) {
					edit(peer)
					if pack := peer.packs[files[0].volumeID]; peer.refusesRequests {
						pack.files = ""
					} else {
						pack.files = seqset.Of(files[1].generation)
					}
					peer.inventoryVersion++
				}, holders[0])
				time.Sleep(time.Second)
				s.setOnline(false, holders[1])
				time.Sleep(policyDay)
				s.requireReadable(3, files...)
			})
		})
	}
}

func TestUnreachableFileDoesNotBlockCompletionOfOthers(t *testing.T) {
	runSimulation(t, layout{8, 8, 8, 4}, func(s *simulation) {
		first, err := s.storeFile(nil, smallFileSize, 3)
		s.require(err)
		second, err := s.storeFile(nil, smallFileSize, 0)
		s.require(err)
		s.require(s.commitFile(first))
		s.setOnline(false, s.listDiskCopies(first)...)
		time.Sleep(time.Second)
		second, err = s.storeFile(second.id, smallFileSize, 3)
		s.require(err)
		s.require(s.commitFile(second))
		time.Sleep(time.Minute)
		s.requireReadable(5, second)
	})
}

func TestRepairKeepsProgressWhenLastSourceLeaves(t *testing.T) {
	runSimulation(t, layout{8, 8, 3, 4}, func(s *simulation) {
		var files []*simulatedFile
		for range 4 * maxBatchFiles {
			files = append(files, s.uploadFiles(1, 32)...)
		}
		holders := s.listDiskCopies(files[0])
		s.setOnline(false, holders[1:]...)
		for s.getCopiedBytes() == 0 {
			time.Sleep(time.Millisecond)
		}
		s.setOnline(false, holders[0])
		time.Sleep(policyHour)
		s.requireReadable(1, files[:maxBatchFiles]...)
	})
}

func TestMassReturnVerifiesEachCopyOnce(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 0}, func(s *simulation) {
		// Random audits also count as verified bytes, but their chunks add up to far less than a file of this size.
		const size, returnCount = 1 << 40, 6
		file := s.uploadFiles(1, size)[0]
		var expired []uint64
		for range returnCount {
			expired = append(expired, s.listReadableCopies(file)[0])
			s.setOnline(false, expired...)
			time.Sleep(4 * policyDay)
			s.requireReadable(3, file)
		}
		s.setOnline(true, expired...)
		time.Sleep(3 * time.Second)
		var verifiedBytes int64
		s.withLock(func() { verifiedBytes = s.verifiedBytes })
		if copies := s.listDiskCopies(file); len(copies) != 3 || verifiedBytes/size > returnCount {
			s.t.Fatalf("copies are on %v after %d verifications; expected 3 copies after %d", copies, verifiedBytes/size, returnCount)
		}
	})
}

func TestUnobservedTimeStartsNoRepairAndExpiresNoPeer(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 0}, func(s *simulation) {
		files := s.uploadFiles(30, volumeFileSize)
		s.setOnline(false, s.listGroup(0)...)
		time.Sleep(policyHour)
		s.setUnobserved(true)
		time.Sleep(7 * policyDay)
		s.stopLeader()
		s.setUnobserved(false)
		s.startLeader()
		time.Sleep(policyDay)
		if status := s.getStatus(); s.getCopiedBytes() != 0 || status.CountedCopies != int64(3*len(files)) {
			s.t.Fatalf("%d bytes were copied; status is %v", s.getCopiedBytes(), status)
		}
	})
}

func (s *simulation) deleteFile(file *simulatedFile) error {
	_, err := s.leader.Load().removeReference(s.t.Context(), &wire.DeleteFileRequest{
		FileId: file.id, Expected: &wire.FileVersion{VolumeId: file.volumeID, Generation: file.generation},
	})
	return err
}

func (s *simulation) renewUpload(file *simulatedFile) {
	_, err := s.leader.Load().RenewUpload(s.t.Context(), &wire.GenerationRequest{VolumeId: file.volumeID, Generation: file.generation})
	s.require(err)
}

func TestLateAppendCancelsDropOfEmptyHolder(t *testing.T) {
	runSimulation(t, layout{12, 6, 4, 0}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		copies := s.listDiskCopies(file)
		s.withLock(func() {
			s.onDrop = func(peer *mockPeer, volumeID uint64) { s.appendFile(peer.id, volumeID, 1, file.generation, false) }
		})
		s.loseCopies(true, copies[0])
		time.Sleep(policyDay)
		s.requireDiskCopies(file, copies...)
		s.requireAccurateCatalog(file)
		if holders := s.listHolders(file, catalog.HolderActive); !slices.Contains(holders, copies[0]) {
			s.t.Fatalf("the active holders are %v; expected peer %d among them", holders, copies[0])
		}
	})
}
