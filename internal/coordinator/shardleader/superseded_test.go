package shardleader

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// listContentHolders returns the peers that have any generation of a file.
func (s *simulation) listContentHolders(file *simulatedFile) []uint64 {
	return s.listPeers(func(peer *mockPeer) bool {
		for volumeID, generations := range s.fileGenerations[string(file.id)] {
			if !peer.getPack(volumeID).files.Intersect(generations).IsEmpty() {
				return true
			}
		}
		return false
	})
}

// uploadAgain writes the content of previous to at most writeCount peers.
func (s *simulation) uploadAgain(previous *simulatedFile, writeCount int) *simulatedFile {
	s.t.Helper()
	file, err := s.storeFile(previous.id, volumeFileSize, writeCount)
	s.require(err)
	s.require(s.commitFile(file))
	return file
}

// supersededHistories each leave the first upload's holders offline, and return the content's live generation.
var supersededHistories = map[string]func(s *simulation, first *simulatedFile) *simulatedFile{
	"delete": func(s *simulation, first *simulatedFile) *simulatedFile {
		s.require(s.commitFile(first))
		s.require(s.deleteFile(first))
		return s.uploadAgain(first, 8)
	},
	"abort": func(s *simulation, first *simulatedFile) *simulatedFile {
		time.Sleep(uploadTimeout + policyHour)
		return s.uploadAgain(first, 8)
	},
	"two deletes": func(s *simulation, first *simulatedFile) *simulatedFile {
		s.require(s.commitFile(first))
		s.require(s.deleteFile(first))
		s.require(s.deleteFile(s.uploadAgain(first, 8)))
		time.Sleep(policyHour)
		return s.uploadAgain(first, 8)
	},
}

// runWithSupersededCopies calls run while the eight peers with a dead generation of file are offline.
func runWithSupersededCopies(t *testing.T, run func(s *simulation, file *simulatedFile, firstHolderIDs []uint64)) {
	for name, makeHistory := range supersededHistories {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{24, 6, 8, 4}, func(s *simulation) {
				first, err := s.storeFile(nil, volumeFileSize, 8)
				s.require(err)
				firstHolderIDs := s.listDiskCopies(first)
				s.setOnline(false, firstHolderIDs...)
				time.Sleep(time.Second)
				file := makeHistory(s, first)
				if file.generation == first.generation {
					s.t.Fatalf("the content still has generation %d", first.generation)
				}
				run(s, file, firstHolderIDs)
			})
		})
	}
}

func TestDeadGenerationRestoresLiveFileOfSameContent(t *testing.T) {
	for _, remainingCount := range []int{0, 1} {
		t.Run(fmt.Sprint(remainingCount, " reachable copies"), func(t *testing.T) {
			runWithSupersededCopies(t, func(s *simulation, file *simulatedFile, firstHolderIDs []uint64) {
				s.setOnline(false, s.listDiskCopies(file)[remainingCount:]...)
				s.setOnline(true, firstHolderIDs...)
				for deadline := time.Now().Add(departureTimeout + policyDay); time.Now().Before(deadline); time.Sleep(oracleInterval) {
					holderIDs := s.listContentHolders(file)
					if online := s.listPeers(func(peer *mockPeer) bool { return peer.isOnline && slices.Contains(holderIDs, peer.id) }); len(online) < int(s.settings.Floor) {
						s.t.Fatalf("only the online peers %v have the content; expected at least floor", online)
					}
				}
				s.requireReadable(int(s.settings.Floor), file)
				s.requireAccurateCatalog(file)
				if stored, copies := s.listContentHolders(file), s.listDiskCopies(file); !slices.Equal(stored, copies) {
					s.t.Errorf("peers %v have the content; expected only %v, which have its live generation", stored, copies)
				}
			})
		})
	}
}

func TestKeptDeadGenerationIsRemovedAfterNextDelete(t *testing.T) {
	runWithSupersededCopies(t, func(s *simulation, file *simulatedFile, firstHolderIDs []uint64) {
		holderIDs := s.listDiskCopies(file)
		s.setOnline(false, holderIDs...)
		s.editPeers(func(peer *mockPeer) { peer.refusesWrites = true }, firstHolderIDs...)
		s.setOnline(true, firstHolderIDs...)
		time.Sleep(policyDay)
		if stored := s.listContentHolders(file); len(stored) != len(holderIDs)+len(firstHolderIDs) {
			s.t.Fatalf("peers %v have the content; expected %v and %v", stored, holderIDs, firstHolderIDs)
		}
		s.require(s.deleteFile(file))
		time.Sleep(policyDay)
		if stored := s.listContentHolders(file); !slices.Equal(stored, holderIDs) {
			s.t.Errorf("peers %v have the deleted content; expected only the offline peers %v", stored, holderIDs)
		}
	})
}

func TestDeadGenerationStaysIfRecordedCopiesAreLostSilently(t *testing.T) {
	runWithSupersededCopies(t, func(s *simulation, file *simulatedFile, firstHolderIDs []uint64) {
		s.loseCopies(false, s.listDiskCopies(file)...)
		s.setOnline(true, firstHolderIDs...)
		time.Sleep(policyDay)
		s.requireReadable(int(s.settings.Floor), file)
	})
}

// uploadAgainAfterExpiry returns a file whose dead generation is only on the returned peer, whose holder has expired.
func (s *simulation) uploadAgainAfterExpiry() (file *simulatedFile, expiredID uint64) {
	first := s.uploadFiles(2, volumeFileSize)[0]
	expiredID = s.listDiskCopies(first)[0]
	s.setOnline(false, expiredID)
	time.Sleep(departureTimeout + policyDay)
	s.requireReadable(3, first)
	s.require(s.deleteFile(first))
	time.Sleep(policyHour)
	return s.uploadAgain(first, 3), expiredID
}

func TestDeadGenerationOfExpiredHolderRestoresLiveFile(t *testing.T) {
	runSimulation(t, layout{12, 6, 3, 0}, func(s *simulation) {
		file, expiredID := s.uploadAgainAfterExpiry()
		s.requireTargetCopies(file)
		s.setOnline(false, s.listDiskCopies(file)...)
		s.setOnline(true, expiredID)
		time.Sleep(departureTimeout + policyDay)
		s.requireReadable(3, file)
	})
}

func TestTakedownListsExpiredHolderOfEarlierGeneration(t *testing.T) {
	runSimulation(t, layout{12, 6, 3, 0}, func(s *simulation) {
		file, expiredID := s.uploadAgainAfterExpiry()
		takedown := &wire.Takedown{FileId: file.id, Number: 1, Stage: wire.Takedown_STAGE_STARTED}
		command := &wire.NameCommand{Command: &wire.NameCommand_SetTakedown{SetTakedown: &wire.SetTakedown{Takedown: takedown}}}
		_, err := s.leader.Load().takedownService.proposeName(command)
		s.require(err)
		time.Sleep(policyHour)
		response, err := s.leader.Load().SyncTakedown(s.t.Context(), &wire.SyncTakedownRequest{BlockedFileId: file.id})
		s.require(err)
		if pending := response.PendingCopies; len(pending) != 1 || pending[0].PeerId != expiredID {
			s.t.Errorf("the pending copies are %v; expected only that of peer %d", pending, expiredID)
		}
	})
}

func TestUnrecordedDeadGenerationStaysWhileLiveFileIsUnreachable(t *testing.T) {
	runSimulation(t, layout{12, 6, 3, 1}, func(s *simulation) {
		first := s.uploadFiles(2, volumeFileSize)[0]
		s.require(s.deleteFile(first))
		time.Sleep(policyHour)
		file := s.uploadAgain(first, 3)
		holderIDs := s.listDiskCopies(file)
		restoredID := s.listPeers(func(peer *mockPeer) bool { return !slices.Contains(holderIDs, peer.id) })[0]
		s.setOnline(false, append(holderIDs, restoredID)...)
		time.Sleep(time.Second)
		s.editPeers(func(peer *mockPeer) {
			peer.packs[first.volumeID] = newMockPack()
			peer.packs[first.volumeID].writeFile(1, first.generation, "")
		}, restoredID)
		s.setOnline(true, restoredID)
		time.Sleep(policyDay)
		if stored := s.listDiskCopies(first); len(stored) != 1 {
			s.t.Fatalf("peers %v have the dead generation; expected peer %d", stored, restoredID)
		}
		s.setOnline(true, holderIDs...)
		time.Sleep(2 * keptFileInventoryInterval)
		if stored := s.listDiskCopies(first); len(stored) > 0 {
			s.t.Errorf("peers %v still have the dead generation", stored)
		}
	})
}

// One returning copy keeps the content readable, so the others must not exceed the limit.
func TestReturningDeadGenerationsFitCopyLimit(t *testing.T) {
	runSimulation(t, layout{12, 6, 3, 1}, func(s *simulation) {
		first := s.uploadFiles(2, volumeFileSize)[0]
		expiredIDs := s.listDiskCopies(first)[:2]
		s.setOnline(false, expiredIDs...)
		time.Sleep(departureTimeout + policyDay)
		s.require(s.deleteFile(first))
		time.Sleep(policyHour)
		file := s.uploadAgain(first, 3)
		holderIDs := s.listDiskCopies(file)
		s.setOnline(false, holderIDs...)
		s.setOnline(true, expiredIDs...)
		time.Sleep(max(policyHour, 2*reconcileTimeout))
		stored := s.listContentHolders(file)
		if len(stored) <= len(holderIDs) {
			s.t.Fatalf("only the offline peers %v have the content; expected one of %v too", stored, expiredIDs)
		} else if limit := s.settings.GetCopyLimit(); len(stored) > limit {
			s.t.Errorf("peers %v have the content; expected at most %d", stored, limit)
		}
	})
}

// The earlier upload's copies return over the limit, while no copy of the live generation is reachable.
func TestUploadSucceedsBesideEvictedDeadGenerations(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 2}, func(s *simulation) {
		first := s.uploadFiles(2, volumeFileSize)[0]
		expiredIDs := s.listDiskCopies(first)
		for _, peerID := range expiredIDs {
			s.setOnline(false, peerID)
			time.Sleep(departureTimeout + policyDay)
		}
		s.require(s.deleteFile(first))
		time.Sleep(policyHour)
		file := s.uploadAgain(first, 3)
		for _, peerID := range s.listDiskCopies(file) {
			s.setOnline(false, peerID)
			time.Sleep(policyDay / 2)
		}
		holderIDs := s.listDiskCopies(file)
		if len(holderIDs) != s.settings.GetCopyLimit() {
			s.t.Fatalf("peers %v have the file; expected the copy limit", holderIDs)
		}
		s.setOnline(false, holderIDs...)
		s.setOnline(true, expiredIDs...)
		time.Sleep(departureTimeout - policyDay/4) // The first three holders expire.
		s.requireReadable(3, s.uploadAgain(file, 3))
	})
}
