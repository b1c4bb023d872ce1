package shardleader

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// returnLatency bounds the time from a peer's return until the end of the writes that were decided before it.
const returnLatency = 2 * mockBatchTime

// forbidWritesOverLimit fails the test when a write leaves more copies than the limit on online and recently departed
// peers. It uses only the disks and the peers' presence, so rejoining holders are not exempt.
func (s *simulation) forbidWritesOverLimit() {
	s.onCopy = func(destination *mockPeer, file *simulatedFile) {
		var counted []uint64
		for _, peer := range s.peers {
			age := time.Since(peer.lastSeen)
			if peer.hasFile(file) && (peer.isOnline && (!peer.hasExpired || age > returnLatency) || !peer.isOnline && age < 3*policyDay) {
				counted = append(counted, peer.id)
			}
		}
		if len(counted) > s.settings.GetCopyLimit() {
			s.t.Errorf("a write to peer %d left generation %d of volume %x on %v; the limit is %d",
				destination.id, file.generation, file.volumeID, counted, s.settings.GetCopyLimit())
		}
	}
}

// loseFile removes one file from the peers' disks. With isNoticed they report it, as after a scrub.
func (s *simulation) loseFile(isNoticed bool, file *simulatedFile, peerIDs ...uint64) {
	s.editPeers(func(peer *mockPeer) {
		pack := peer.getPack(file.volumeID)
		pack.files = pack.files.Subtract(seqset.Of(file.generation))
		if isNoticed {
			peer.inventoryVersion++
		}
	}, peerIDs...)
}

func (s *simulation) setRefusesWrites(refusesWrites bool, peerIDs ...uint64) {
	s.editPeers(func(peer *mockPeer) { peer.refusesWrites = refusesWrites }, peerIDs...)
}

// listHolders returns the holders of a file's volume that have a state, in slot order.
func (s *simulation) listHolders(file *simulatedFile, state catalog.HolderState) (peerIDs []uint64) {
	for _, holder := range s.group.shard.GetVolume(file.volumeID).Holders {
		if holder.State == state {
			peerIDs = append(peerIDs, holder.PeerID)
		}
	}
	return peerIDs
}

// rejoinedFile is a file of a volume whose three slots are taken, and that a rejoining holder keeps.
type rejoinedFile struct {
	*simulatedFile
	rejoining uint64
	// The active holders that lack the file have earlier slots than those that have it. Both are in slot order.
	lacking, complete []uint64
	// otherFiles are on the active holders only.
	otherFiles []*simulatedFile
}

// runWithRejoinedFile runs a test at a copy limit of 3. The lacking holders refuse writes when it starts.
func runWithRejoinedFile(t *testing.T, lackingCount int, run func(*simulation, rejoinedFile)) {
	t.Helper()
	runSimulation(t, layout{24, 12, 3, 0}, func(s *simulation) {
		files := s.uploadFiles(3, smallFileSize)
		file := rejoinedFile{simulatedFile: files[0], otherFiles: files[1:], rejoining: s.listReadableCopies(files[0])[0]}
		s.setOnline(false, s.listGroup(int(file.rejoining-1)%12)...)
		time.Sleep(4 * policyDay)
		s.requireReadable(3, files...)
		active := s.listHolders(files[0], catalog.HolderActive)
		file.lacking, file.complete = active[:lackingCount], active[lackingCount:]
		s.setRefusesWrites(true, file.lacking...)
		s.loseFile(true, files[0], file.lacking...)
		time.Sleep(policyHour)
		s.setOnline(true, file.rejoining)
		time.Sleep(policyHour)
		s.requireReadable(4-lackingCount, files[0])
		run(s, file)
	})
}

func (s *simulation) requireDiskCopies(file *simulatedFile, expected ...uint64) {
	s.t.Helper()
	if actual := s.listDiskCopies(file); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		s.t.Fatalf("generation %d is on %v; expected %v", file.generation, actual, expected)
	}
}

func TestRepairCountsRejoiningCopy(t *testing.T) {
	runWithRejoinedFile(t, 1, func(s *simulation, file rejoinedFile) {
		s.setRefusesWrites(false, file.lacking...)
		s.setOnline(false, file.complete[0])
		time.Sleep(2 * policyDay)
		s.requireDiskCopies(file.simulatedFile, file.rejoining, file.complete[0], file.complete[1])
		time.Sleep(3 * policyDay)
		s.requireReadable(3, file.simulatedFile)
	})
}

func TestRepairCountsRejoiningCopyUntilItExpiresAgain(t *testing.T) {
	runWithRejoinedFile(t, 1, func(s *simulation, file rejoinedFile) {
		s.setRefusesWrites(false, file.lacking...)
		s.setOnline(false, file.rejoining)
		time.Sleep(2 * policyDay)
		s.requireDiskCopies(file.simulatedFile, file.rejoining, file.complete[0], file.complete[1])
		time.Sleep(3 * policyDay)
		s.requireReadable(3, file.simulatedFile)
	})
}

func TestOnlyCopyOnRejoiningHolderIsRepairedUpToLimit(t *testing.T) {
	runWithRejoinedFile(t, 3, func(s *simulation, file rejoinedFile) {
		s.setRefusesWrites(false, file.lacking...)
		time.Sleep(3 * policyDay)
		s.requireReadable(3, file.simulatedFile)
	})
}

func TestUnwritableFileDoesNotBlockRepairOfOthers(t *testing.T) {
	runWithRejoinedFile(t, 2, func(s *simulation, file rejoinedFile) {
		// The limit permits only the first slot to take the file, and that one keeps refusing.
		s.setRefusesWrites(false, file.lacking[1])
		s.loseFile(true, file.otherFiles[0], file.lacking[1])
		time.Sleep(2 * policyDay)
		s.requireReadable(3, file.otherFiles...)
	})
}

func TestSlotOfExpiredPeerDoesNotBlockRepair(t *testing.T) {
	runWithRejoinedFile(t, 2, func(s *simulation, file rejoinedFile) {
		s.setRefusesWrites(false, file.lacking[1])
		s.setOnline(false, file.lacking[0])
		time.Sleep(3*policyDay - policyHour)
		s.setOnline(false, file.rejoining)
		time.Sleep(policyDay)
		s.requireDiskCopies(file.simulatedFile, file.rejoining, file.lacking[1], file.complete[0])
	})
}

func TestPeerSeenByGatewayKeepsSlotBesideRejoiningHolder(t *testing.T) {
	runWithRejoinedFile(t, 1, func(s *simulation, file rejoinedFile) {
		s.setOnline(false, file.complete[0])
		time.Sleep(3*policyDay - policyHour)
		s.setOnline(false, file.rejoining)
		s.withLock(func() { s.peers[file.complete[0]-1].lastSeen = time.Now() })
		s.setRefusesWrites(false, file.lacking...)
		time.Sleep(policyDay)
		s.requireDiskCopies(file.simulatedFile, file.rejoining, file.complete[0], file.complete[1])
	})
}

func TestTransferIsNotActivatedAfterHolderRejoins(t *testing.T) {
	runSimulation(t, layout{24, 12, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(1, smallFileSize)[0]
		holders := s.listDiskCopies(file)
		s.setOnline(false, holders[0])
		time.Sleep(3*policyDay - policyHour)
		// The file stays below floor after the return, so the transfer is not cancelled.
		s.setOnline(false, holders[1])
		for deadline := time.Now().Add(policyDay); len(s.listHolders(file, catalog.HolderStaged)) == 0; time.Sleep(mockBatchTime / 10) {
			if time.Now().After(deadline) {
				s.t.Fatal("no transfer started after the first holder expired")
			}
		}
		s.setOnline(true, holders[0])
		time.Sleep(policyDay)
		s.requireDiskCopies(file, holders...)
		if copiedBytes := s.getCopiedBytes(); copiedBytes != smallFileSize {
			s.t.Fatalf("%d bytes were copied; expected one staged file of %d", copiedBytes, smallFileSize)
		}
	})
}

func TestUndeliveredCopyCountsRejoiningCopy(t *testing.T) {
	runSimulation(t, layout{24, 12, 4, 0}, func(s *simulation) {
		file, err := s.storeFile(nil, smallFileSize, 3)
		s.require(err)
		s.require(s.commitFile(file))
		holders := s.listHolders(file, catalog.HolderActive)
		rejoining := holders[0]
		undelivered := slices.DeleteFunc(holders, func(peerID uint64) bool { return slices.Contains(s.listDiskCopies(file), peerID) })[0]
		s.setOnline(false, rejoining)
		time.Sleep(completionDelay / 2)
		s.setOnline(false, undelivered)
		time.Sleep(4 * policyDay)
		copies := s.listDiskCopies(file)
		if holder := s.group.shard.GetVolume(file.volumeID).FindPeer(undelivered); len(copies) != 4 || holder.Undelivered.IsEmpty() {
			s.t.Fatalf("copies are on %v and the other holder is %+v; expected 4 copies and an undelivered one", copies, holder)
		}
		s.editPeers(func(peer *mockPeer) { peer.refusesRequests = true }, rejoining)
		s.setOnline(true, rejoining, undelivered)
		time.Sleep(policyDay)
		s.requireDiskCopies(file, copies...)
	})
}

func TestReleaseCopiesOnlyToWritableSlots(t *testing.T) {
	runWithRejoinedFile(t, 2, func(s *simulation, file rejoinedFile) {
		var waitReasons []string
		s.editPeers(func(peer *mockPeer) {
			peer.onReleasePoll = func(waitReason string) { waitReasons = append(waitReasons, waitReason) }
		}, file.complete[0])
		time.Sleep(3 * policyDay)
		s.withLock(func() {
			if text := strings.Join(slices.Compact(waitReasons), "; "); !strings.Contains(text, "destination failed") || strings.Contains(text, "copy limit") {
				s.t.Errorf("the release waited for %q; expected only the refusals of peer %d", text, file.lacking[0])
			}
		})
		s.setRefusesWrites(false, file.lacking...)
		time.Sleep(2 * policyDay)
		s.requireDiskCopies(file.simulatedFile, file.rejoining, file.lacking[0], file.complete[0])
	})
}

func TestRejoiningCopyConfirmsRepeatedUpload(t *testing.T) {
	runWithRejoinedFile(t, 1, func(s *simulation, file rejoinedFile) {
		s.setRefusesWrites(false, file.lacking...)
		repeated, err := s.storeFile(file.id, smallFileSize, 3)
		s.require(err)
		s.require(s.commitFile(repeated))
		time.Sleep(policyDay)
		s.requireDiskCopies(file.simulatedFile, file.rejoining, file.complete[0], file.complete[1])
	})
}

func TestUncommittedWritesCountAcrossLeaders(t *testing.T) {
	runWithRejoinedFile(t, 2, func(s *simulation, file rejoinedFile) {
		s.editPeers(func(peer *mockPeer) { peer.blocksCopies = true }, file.rejoining, file.complete[0])
		time.Sleep(policyHour)
		s.setRefusesWrites(false, file.lacking...)
		_, err := s.storeFile(file.id, smallFileSize, 3)
		s.require(err)
		copies := s.listDiskCopies(file.simulatedFile)
		s.setOnline(false, file.lacking[slices.IndexFunc(file.lacking, func(peerID uint64) bool { return slices.Contains(copies, peerID) })])
		s.stopLeader()
		s.startLeader()
		time.Sleep(policyHour)
		if _, err = s.storeFile(file.id, smallFileSize, 3); link.GetCode(err) != link.CodeUnavailable {
			s.t.Fatalf("the second upload returned %v; expected a refusal, because the first one's copy is on a departed peer", err)
		}
		s.requireDiskCopies(file.simulatedFile, copies...)
	})
}

func TestUncommittedWriteBeforeReturnCounts(t *testing.T) {
	runSimulation(t, layout{24, 12, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(2, smallFileSize)[0]
		returning := s.listDiskCopies(file)[0]
		s.setOnline(false, s.listGroup(int(returning-1)%12)...)
		time.Sleep(4 * policyDay)
		active := s.listHolders(file, catalog.HolderActive)
		s.editPeers(func(peer *mockPeer) { peer.blocksCopies = true }, active...)
		s.setRefusesWrites(true, active[0])
		s.loseFile(true, file, active[0], active[2])
		time.Sleep(policyHour)
		// The upload reaches the last slot, and is not committed.
		_, err := s.storeFile(file.id, smallFileSize, 3)
		s.require(err)
		s.setOnline(true, returning)
		time.Sleep(policyHour)
		s.editPeers(func(peer *mockPeer) { peer.blocksCopies, peer.refusesWrites = false, false }, active...)
		time.Sleep(2 * policyDay)
		s.requireDiskCopies(file, returning, active[1], active[2])
	})
}

func TestRejoiningHolderIsDroppedSoonAfterItsLastNeededFile(t *testing.T) {
	runWithRejoinedFile(t, 1, func(s *simulation, file rejoinedFile) {
		time.Sleep(policyDay)
		s.require(s.deleteFile(file.simulatedFile))
		time.Sleep(time.Second)
		if holder := s.group.shard.GetVolume(file.volumeID).FindPeer(file.rejoining); holder != nil {
			s.t.Fatalf("the rejoining holder is still on record: %+v", holder)
		}
	})
}

// Long absences and losses of single files keep the volume full, with rejoining holders that cannot be dropped.
func TestRandomRejoinsCauseNoWriteOverLimit(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runSimulation(t, layout{9, 3 + int(seed%3), 3, uint32(seed % 2)}, func(s *simulation) { runRandomRejoins(s, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func runRandomRejoins(s *simulation, random *rand.Rand) {
	files := s.uploadFiles(8, smallFileSize)
	returnTimes := make([]time.Time, len(s.peers))
	for range 500 {
		file := files[random.IntN(len(files))]
		copies := s.listReadableCopies(file)
		switch choice := random.IntN(100); {
		case choice < 25 && len(copies) > 1:
			s.loseFile(random.IntN(2) == 0, file, copies[random.IntN(len(copies))])
		case choice < 70:
			if repeated, err := s.storeFile(file.id, smallFileSize, 4); err == nil && s.commitFile(repeated) == nil {
				if copies = s.listDiskCopies(file); s.countGroups(copies) < 3 {
					s.t.Fatalf("generation %d was acknowledged with copies on %v", file.generation, copies)
				}
			}
		case choice < 77 && len(copies) > 0:
			peerID := copies[random.IntN(len(copies))]
			s.setOnline(false, peerID)
			returnTimes[peerID-1] = time.Now().Add([]time.Duration{10 * policyHour, 4 * policyDay}[random.IntN(2)])
		case choice >= 97:
			s.stopLeader()
			s.startLeader()
		}
		time.Sleep(time.Duration(random.Int64N(int64(3 * policyHour))))
		for index, returnTime := range returnTimes {
			if time.Now().After(returnTime) {
				s.setOnline(true, uint64(index+1))
			}
		}
		time.Sleep(returnLatency)
	}
	s.setOnline(true, s.listPeers(func(*mockPeer) bool { return true })...)
	s.stopLeader()
	s.startLeader()
	time.Sleep(4 * policyDay)
	s.requireReadable(3, files...)
	s.requireAccurateCatalog(files...)
}

func TestDeletedContentCountsItsReturningCopy(t *testing.T) {
	runSimulation(t, layout{24, 12, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(2, smallFileSize)[0]
		returning := s.listDiskCopies(file)[0]
		s.setOnline(false, returning)
		time.Sleep(4 * policyDay)
		s.require(s.deleteFile(file))
		s.editPeers(func(peer *mockPeer) { peer.refusesRequests, peer.refusesWrites = true, true }, returning)
		s.setOnline(true, returning)
		// A new leader has no open volume, so it would choose another one.
		s.stopLeader()
		s.startLeader()
		time.Sleep(policyHour)
		request := &wire.BeginUploadRequest{FileId: file.id, SealedSize: smallFileSize, FailedPeerIds: []uint64{returning}}
		if answer, err := s.leader.Load().BeginUpload(s.t.Context(), request); link.GetCode(err) != link.CodeUnavailable {
			s.t.Fatalf("BeginUpload returned %v and %v; expected a refusal, because peer %d still has a copy", answer, err, returning)
		}
		s.editPeers(func(peer *mockPeer) { peer.refusesRequests, peer.refusesWrites = false, false }, returning)
		time.Sleep(policyDay)
		repeated, err := s.storeFile(file.id, smallFileSize, 3)
		s.require(err)
		s.require(s.commitFile(repeated))
	})
}
