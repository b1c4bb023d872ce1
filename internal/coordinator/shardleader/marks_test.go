package shardleader

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// runMarkSimulation passes run a file of an earlier term.
func runMarkSimulation(t *testing.T, cluster layout, run func(*simulation, *simulatedFile)) {
	runSimulation(t, cluster, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		s.stopLeader()
		s.beginTermIn2027()
		s.startLeader()
		time.Sleep(time.Minute)
		run(s, file)
	})
}

// beginTermIn2027 raises the number bases, which the simulation's clock leaves at zero.
func (s *simulation) beginTermIn2027() {
	command := &wire.HistoryCommand{TimeMs: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli(), Command: &wire.HistoryCommand_BeginTermId{BeginTermId: 1}}
	_, err := catalog.Propose(s.t.Context(), s.group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_History{History: command}})
	s.require(err)
}

func (s *simulation) makeCurrentMark(file *simulatedFile) *wire.FileEntry {
	return wire.Mark{Generation: file.generation, Acknowledgement: s.group.shard.GetMeta().GenerationBase}.Encode()
}

func (s *simulation) requireMarkedCopies(file *simulatedFile, mark *wire.FileEntry) {
	s.t.Helper()
	copies := s.listDiskCopies(file)
	marked := s.listPeers(func(peer *mockPeer) bool {
		return peer.hasFile(file) && peer.getPack(file.volumeID).removed.Contains(mark.Generation)
	})
	if len(copies) == 0 || !slices.Equal(copies, marked) {
		s.t.Fatalf("peers %v have a copy; of those, %v have its mark", copies, marked)
	}
}

func (s *simulation) addName(file *simulatedFile, isRepair bool) error {
	entry := &wire.FileReference{FileId: file.id, Reference: wire.NewReference(0, time.Now())}
	command := &wire.NameCommand{Command: &wire.NameCommand_AddReference{AddReference: entry}}
	_, err := s.leader.Load().ApplyName(s.t.Context(), &wire.ApplyNameRequest{Command: command, IsRepair: isRepair})
	return err
}

func (s *simulation) moveAllCopies(file *simulatedFile) {
	s.t.Helper()
	holders := s.listDiskCopies(file)
	s.setLeaving(true, holders...)
	if time.Sleep(policyDay); slices.ContainsFunc(s.listDiskCopies(file), func(peerID uint64) bool { return slices.Contains(holders, peerID) }) {
		s.t.Fatalf("peers %v have copies; expected none of %v", s.listDiskCopies(file), holders)
	}
}

func TestMovedCopiesGetMark(t *testing.T) {
	runMarkSimulation(t, layout{peerCount: 12, groupCount: 3, target: 3, spare: 3}, func(s *simulation, file *simulatedFile) {
		s.require(s.addName(file, false))
		s.moveAllCopies(file)
		s.requireMarkedCopies(file, s.makeCurrentMark(file))
	})
}

func TestHolderThatMissedAcknowledgementGetsMarkFromNextLeader(t *testing.T) {
	runMarkSimulation(t, layout{peerCount: 6, groupCount: 3, target: 6, spare: 1}, func(s *simulation, file *simulatedFile) {
		offlinePeerIDs := s.listDiskCopies(file)[:3]
		s.setOnline(false, offlinePeerIDs...)
		s.require(s.addName(file, false))
		s.stopLeader()
		s.startLeader()
		s.setOnline(true, offlinePeerIDs...)
		time.Sleep(time.Minute)
		s.requireMarkedCopies(file, s.makeCurrentMark(file))
	})
}

func TestCopiesMovedBeforeRecoveryGetMarkOfLostHistory(t *testing.T) {
	runMarkSimulation(t, layout{peerCount: 24, groupCount: 3, target: 3, spare: 3}, func(s *simulation, file *simulatedFile) {
		mark := s.makeCurrentMark(file)
		s.editPeers(func(peer *mockPeer) {
			s.registerFile(file.volumeID, mark)
			peer.getPack(file.volumeID).removeFile(0, mark.Generation, "")
		}, s.listDiskCopies(file)...)
		position := s.restartUnconfirmed("gateway")
		position.ChangeCount++
		s.reportPosition("gateway", position)
		s.moveAllCopies(file)
		s.requireMarkedCopies(file, mark)
	})
}

func TestNewNameNeedsNoHolderWithoutRollback(t *testing.T) {
	runMarkSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation, file *simulatedFile) {
		holders := s.listDiskCopies(file)
		s.setOnline(false, holders...)
		s.require(s.addName(file, false))
		s.setOnline(true, holders...)
		time.Sleep(time.Minute)
		s.requireMarkedCopies(file, s.makeCurrentMark(file))
	})
}

func TestAcknowledgementFailsUntilHoldersStoreMark(t *testing.T) {
	addName := func(s *simulation, file *simulatedFile) error { return s.addName(file, false) }
	for name, test := range map[string]struct {
		blockedCount int
		prepare      func(*simulation)
		acknowledge  func(*simulation, *simulatedFile) error
	}{
		"upload": {1, nil, (*simulation).commitFile},
		"new name after a rollback": {3, func(s *simulation) {
			position := s.restartUnconfirmed("gateway")
			position.ChangeCount++
			s.reportPosition("gateway", position)
		}, addName},
		"new name before the confirmation": {3, func(s *simulation) { s.restartUnconfirmed("gateway") }, addName},
		"new name during a retention": {3, func(s *simulation) {
			s.restartUnconfirmed("gateway")
			s.leader.Load().ConfirmHistory(true)
		}, addName},
		"confirmation": {1, nil, func(s *simulation, file *simulatedFile) error {
			_, err := s.leader.Load().AcknowledgeFile(s.t.Context(), &wire.GenerationRequest{FileId: file.id, VolumeId: file.volumeID, Generation: file.generation})
			return err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runMarkSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation, file *simulatedFile) {
				if test.prepare != nil {
					test.prepare(s)
				}
				blockedPeerIDs := s.listDiskCopies(file)[:test.blockedCount]
				for _, peerID := range blockedPeerIDs {
					s.setBlockedMethods(peerID, wire.Remove.ID)
				}
				for attempt := range 2 {
					if err := test.acknowledge(s, file); link.GetCode(err) != link.CodeUnavailable {
						s.t.Fatalf("attempt %d returned %v; expected %v", attempt, err, link.CodeUnavailable)
					}
				}
				s.require(s.addName(file, true))
				for _, peerID := range blockedPeerIDs {
					s.setBlockedMethods(peerID)
				}
				s.require(test.acknowledge(s, file))
				s.requireMarkedCopies(file, s.makeCurrentMark(file))
			})
		})
	}
}

// runRollbackSimulation passes run a file from before a detected rollback, and its holders.
func runRollbackSimulation(t *testing.T, run func(s *simulation, file *simulatedFile, holders []uint64)) {
	runMarkSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation, file *simulatedFile) {
		position := s.restartUnconfirmed("gateway")
		position.ChangeCount++
		s.reportPosition("gateway", position)
		run(s, file, s.listDiskCopies(file))
	})
}

// checkRefusedName requires that a new name of file is refused, and fails if that changed its acknowledgement number.
func (s *simulation) checkRefusedName(file *simulatedFile) error {
	before, err := s.leader.Load().readFile(file.id)
	s.require(err)
	if err := s.addName(file, false); link.GetCode(err) != link.CodeUnavailable {
		s.t.Fatalf("addName returned %v; expected %v", err, link.CodeUnavailable)
	}
	after, err := s.leader.Load().readFile(file.id)
	if s.require(err); after.Acknowledgement != before.Acknowledgement {
		return fmt.Errorf("the acknowledgement number is %d after a refusal; expected %d", after.Acknowledgement, before.Acknowledgement)
	}
	return nil
}

func TestNewNameWithoutOnlineHolderIsRefusedBeforeCommit(t *testing.T) {
	runRollbackSimulation(t, func(s *simulation, file *simulatedFile, holders []uint64) {
		s.setOnline(false, holders...)
		s.waitForCondition("the holders are offline", time.Minute, func() bool {
			return !slices.ContainsFunc(holders, func(peerID uint64) bool {
				peer := s.leader.Load().Roster.GetPeer(peerID)
				return peer.IsOnline()
			})
		})
		s.require(s.checkRefusedName(file))
		result := make(chan error, 1)
		go func() { result <- s.addName(file, false) }()
		time.Sleep(markTimeout / 2)
		s.setOnline(true, holders[0])
		s.require(<-result)
	})
}

func TestNewNameWhoseMarksFailLeavesNoAcknowledgement(t *testing.T) {
	var symptom error
	runRollbackSimulation(t, func(s *simulation, file *simulatedFile, holders []uint64) {
		for _, peerID := range holders {
			s.setBlockedMethods(peerID, wire.Remove.ID)
		}
		symptom = s.checkRefusedName(file)
	})
	testutil.ExpectFailure(t, "a copy whose marks fail makes recover keep a deleted file", symptom)
}
