package shardleader

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/catalog"
	"github.com/selwyn-commons/holdfast/internal/testutil"
)

func TestSlowHolderWithoutLimitStopsCounting(t *testing.T) {
	var symptom error
	runSimulation(t, layout{8, 8, 3, 4}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		s.editPeers(func(peer *mockPeer) { peer.uplink, peer.hidesUplink = 500, true }, s.listDiskCopies(file)[0])
		time.Sleep(2 * policyDay)
		if copies := s.listDiskCopies(file); len(copies) == 3 {
			symptom = fmt.Errorf("the file stays on %v, of which one needs two minutes for a chunk", copies)
		}
	})
	testutil.ExpectFailure(t, "a holder that is too slow to read counts toward floor unless its own limit is the cause", symptom)
}

func TestEmptySlotOfDepartedHolderEvictsNoCopy(t *testing.T) {
	var symptom error
	runSimulation(t, layout{12, 12, 4, 0}, func(s *simulation) {
		file, err := s.storeFile(nil, smallFileSize, 3)
		s.require(err)
		s.require(s.commitFile(file))
		holders := s.listDiskCopies(file)
		owed := slices.DeleteFunc(s.listHolders(file, catalog.HolderActive), func(peerID uint64) bool { return slices.Contains(holders, peerID) })[0]
		s.setRefusesWrites(true, owed)
		s.setOnline(false, holders[0])
		time.Sleep(4 * policyDay)
		s.requireReadable(3, file)
		s.setOnline(false, owed)
		time.Sleep(time.Second)
		s.setOnline(true, holders[0])
		time.Sleep(policyHour)
		if copies := s.listDiskCopies(file); len(copies) == 3 {
			symptom = fmt.Errorf("one of 4 copies was evicted at a limit of 4, which leaves %v", copies)
		}
	})
	testutil.ExpectFailure(t, "the empty slot of a departed holder can make a returning copy an excess", symptom)
}

func TestLeavePassesOverHolderThatFailsItsProof(t *testing.T) {
	var symptom error
	runSimulation(t, layout{12, 12, 4, 4}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		holders := s.listDiskCopies(file)
		s.editPeers(func(peer *mockPeer) { peer.answersProofs, peer.hasUnlinkedPacks = true, peer.id == holders[1] }, holders...)
		s.setLeaving(true, holders[0])
		time.Sleep(2 * policyHour)
		if copies := s.listDiskCopies(file); slices.Equal(copies, holders) {
			symptom = fmt.Errorf("the file stays on %v, although eight other peers are online", copies)
		}
	})
	testutil.ExpectFailure(t, "a leave stalls on a remaining holder that can be read but fails its proof", symptom)
}
