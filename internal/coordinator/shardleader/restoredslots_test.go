package shardleader

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// moveFileAfterBackup returns a file that moved from formerIDs to holderIDs, and the shard's state before that.
func (s *simulation) moveFileAfterBackup() (file *simulatedFile, backup []byte, formerIDs, holderIDs []uint64) {
	file = s.uploadFiles(1, volumeFileSize)[0]
	formerIDs = s.listDiskCopies(file)
	backup = s.saveShard()
	s.moveAllCopies(file)
	s.setLeaving(false, formerIDs...)
	if holderIDs = s.listDiskCopies(file); len(formerIDs) != 3 || len(holderIDs) != 3 {
		s.t.Fatalf("the file moved from %v to %v; expected 3 peers each", formerIDs, holderIDs)
	}
	return file, backup, formerIDs, holderIDs
}

// restoreEmptySlots returns a file whose restored holders formerIDs are inventoried without a copy, and then offline.
// Its copies are on holderIDs, which are offline too.
func (s *simulation) restoreEmptySlots() (file *simulatedFile, formerIDs, holderIDs []uint64) {
	file, backup, formerIDs, holderIDs := s.moveFileAfterBackup()
	s.acceptLoss(backup, holderIDs...)
	time.Sleep(policyHour) // The clock is virtual.
	if recorded := s.listRecordedCopies(file); len(recorded) != 0 {
		s.t.Fatalf("the catalog lists copies on %v; expected the inventories to show none", recorded)
	}
	s.setOnline(false, formerIDs...)
	return file, formerIDs, holderIDs
}

func TestEmptyRestoredSlotsJustifyNoEviction(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 1}, func(s *simulation) {
		file, formerIDs, holderIDs := s.restoreEmptySlots()
		requireCopies := func(event string) {
			time.Sleep(policyHour) // The clock is virtual.
			if copies := s.listDiskCopies(file); !slices.Equal(copies, holderIDs) {
				s.t.Fatalf("after %s, the peers %v have copies; expected %v", event, copies, holderIDs)
			}
		}
		s.setOnline(true, holderIDs...)
		requireCopies("the recovery")
		s.stopLeader()
		s.startLeader()
		requireCopies("an election")
		s.setOnline(true, formerIDs...)
		requireCopies("the former holders' return")
		if leader := s.leader.Load(); !leader.listExcess(leader.getVolume(file.volumeID)).IsEmpty() {
			s.t.Fatal("the file has more slots than the copy limit; expected the former holders to lose theirs")
		}
	})
}

// copyLosingNetwork stops the destination of a transfer while isActive is set, and loses the answer.
type copyLosingNetwork struct {
	Network
	simulation *simulation
	isActive   *atomic.Bool
}

func (n copyLosingNetwork) RouteToGateway(peerID uint64) (link.Caller, error) {
	gateway, err := n.Network.RouteToGateway(peerID)
	if err != nil {
		return nil, err
	}
	return callerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		response, err := gateway.Call(ctx, request)
		transfer := &wire.CopyFilesRequest{}
		if err == nil && proto.Unmarshal(request.Header, transfer) == nil && transfer.DestinationPeerId != 0 && n.isActive.Swap(false) {
			n.simulation.setOnline(false, transfer.DestinationPeerId)
			return link.Response{}, link.Errorf(link.CodeUnavailable, "peer %d has stopped", transfer.DestinationPeerId)
		}
		return response, err
	}), nil
}

func TestUnconfirmedRepairOfRestoredSlotCountsTowardLimit(t *testing.T) {
	runAtLowLimits(t, func(s *simulation, copyLimit int) {
		var isActive atomic.Bool
		file, holderIDs := s.replaceExpiredHolder()
		expiredID, repairedID := holderIDs[0], holderIDs[1]
		s.configureTerm = func(_ context.Context, config *Config) {
			config.Network = copyLosingNetwork{config.Network, s, &isActive}
		}
		s.acceptLoss(s.saveShard())
		time.Sleep(policyHour)
		isActive.Store(true)
		s.loseFile(true, file, repairedID)
		s.waitForCondition("a repair loses its answer", policyDay, func() bool { return !isActive.Load() })
		if copies := s.listDiskCopies(file); len(copies) != copyLimit+1 || !slices.Contains(copies, repairedID) {
			s.t.Fatalf("the peers %v have copies; expected %d, including peer %d", copies, copyLimit+1, repairedID)
		}
		s.setOnline(true, expiredID)
		s.requireLimitBesideUnconfirmedCopy(file, repairedID)
	})
}

func TestHoldersThatLeftAfterBackupBlockNoRepair(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 1}, func(s *simulation) {
		file, backup, formerIDs, holderIDs := s.moveFileAfterBackup()
		s.acceptLoss(backup, formerIDs...)
		s.loseCopies(true, holderIDs[0])
		time.Sleep(policyDay) // The clock is virtual.
		s.requireReadable(3, file)
	})
}

// Without an excess, nothing shows that the holders of the backup lack their copies.
func TestHoldersOfBackupKeepSlotsWithinLimitUntilTheyExpire(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 2}, func(s *simulation) {
		file, backup, formerIDs, holderIDs := s.moveFileAfterBackup()
		s.acceptLoss(backup, formerIDs...)
		s.loseCopies(true, holderIDs[0])
		time.Sleep(policyDay) // The clock is virtual.
		if copies := s.listReadableCopies(file); len(copies) != 2 {
			s.t.Fatalf("readable copies are on %v; expected 2, which with three absent holders reach the limit of 5", copies)
		}
		time.Sleep(4 * policyDay)
		s.requireReadable(3, file)
	})
}

// The holders of the backup stay absent past the end of the recovery and an election.
func TestHoldersThatLeftAfterBackupJustifyNoEvictionAfterRecovery(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 1}, func(s *simulation) {
		file, backup, formerIDs, holderIDs := s.moveFileAfterBackup()
		s.acceptLoss(backup, formerIDs...)
		time.Sleep(policyHour) // The clock is virtual.
		progress := &wire.RecoveryProgress{RollbackTimeMs: s.group.shard.GetMeta().History.RollbackTimeMs, AreFilesRecovered: true}
		_, err := s.leader.Load().FinishRecovery(s.t.Context(), progress)
		s.require(err)
		s.stopLeader()
		s.startLeader()
		time.Sleep(policyDay)
		if copies := s.listDiskCopies(file); !slices.Equal(copies, holderIDs) {
			s.t.Fatalf("the peers %v have copies; expected %v", copies, holderIDs)
		}
	})
}

// One holder of the backup has left, and two are offline with their copies. The excess does not show which, so all three expire.
func TestRepairAfterAcceptedLossPassesLimitOnlyUntilHoldersReturn(t *testing.T) {
	const copyLimit = 4
	runSimulation(t, layout{24, 6, 3, 1}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		formerIDs, backup := s.listDiskCopies(file), s.saveShard()
		waitForCopies := func(count int) {
			s.waitForCondition(fmt.Sprint("the file has ", count, " copies"), 2*policyDay, func() bool { return len(s.listDiskCopies(file)) == count })
		}
		s.setLeaving(true, formerIDs[0])
		time.Sleep(policyDay) // The clock is virtual.
		s.setOnline(false, formerIDs...)
		waitForCopies(copyLimit)
		s.withLock(func() { s.onCopy = nil }) // It would enforce the limit.
		s.acceptLoss(backup, formerIDs...)
		waitForCopies(copyLimit + 1)
		time.Sleep(policyDay)
		if copies := s.listDiskCopies(file); len(copies) != copyLimit+1 {
			s.t.Fatalf("the peers %v have copies; expected no repair beyond the floor of 3 reachable ones", copies)
		}
		s.setOnline(true, formerIDs[1:]...)
		time.Sleep(policyHour)
		if copies := s.listReadableCopies(file); len(copies) != copyLimit {
			s.t.Fatalf("after the holders' return, the peers %v have copies; expected %d", copies, copyLimit)
		}
	})
}
