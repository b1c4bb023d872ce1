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

// removalLosingNetwork stops the first peer that removes bytes, before its answer arrives.
type removalLosingNetwork struct {
	Network
	simulation *simulation
	hasStopped *atomic.Bool
}

func (n removalLosingNetwork) Route(peerID uint64) link.Caller {
	return callerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		response, err := n.Network.Route(peerID).Call(ctx, request)
		removal := &wire.RemoveRequest{}
		isRemoval := request.Method == wire.DropVolume.ID || request.Method == wire.Remove.ID && proto.Unmarshal(request.Header, removal) == nil && removal.Surplus
		if err == nil && isRemoval && !n.hasStopped.Swap(true) {
			n.simulation.setOnline(false, peerID)
			return link.Response{}, link.Errorf(link.CodeUnavailable, "peer %d has stopped", peerID)
		}
		return response, err
	})
}

// requireUncertainSlotKeepsThreeGroups requires copies in three churn groups until the holder of an empty slot has expired,
// and then the copy limit.
func (s *simulation) requireUncertainSlotKeepsThreeGroups(file *simulatedFile) {
	s.t.Helper()
	for start := time.Now(); time.Since(start) < departureTimeout+policyDay; time.Sleep(oracleInterval) {
		if copies := s.listReadableCopies(file); s.countGroups(copies) < requiredGroupCount {
			s.t.Fatalf("the file is readable on the peers %v; expected three churn groups", copies)
		}
	}
	s.requireReadable(s.settings.GetCopyLimit(), file)
}

// raiseFloorToTarget also restarts the peer table and the leader.
func (s *simulation) raiseFloorToTarget() {
	s.stopLeader()
	s.stopPeerTable()
	s.settings.Floor = s.settings.Target
	s.startPeerTable()
	s.startLeader()
}

// runAtLowLimits runs a test at the copy limits of 3 and 4, with an equal floor. Only the second has a copy beyond three churn groups.
func runAtLowLimits(t *testing.T, run func(s *simulation, copyLimit int)) {
	for _, copyLimit := range []int{3, 4} {
		t.Run(fmt.Sprint("limit ", copyLimit), func(t *testing.T) {
			runSimulation(t, layout{12, 12, uint32(copyLimit), 0}, func(s *simulation) {
				s.raiseFloorToTarget()
				run(s, copyLimit)
			})
		})
	}
}

// requireLimitBesideUnconfirmedCopy follows the return of an expired holder while unconfirmedID is offline. The excess ends
// at once if three churn groups remain without that peer's copy, and otherwise at its return.
func (s *simulation) requireLimitBesideUnconfirmedCopy(file *simulatedFile, unconfirmedID uint64) {
	s.t.Helper()
	time.Sleep(policyHour) // The clock is virtual.
	copyLimit := s.settings.GetCopyLimit()
	if copies, expected := s.listDiskCopies(file), max(copyLimit, requiredGroupCount+1); len(copies) != expected {
		s.t.Fatalf("while peer %d is offline, the peers %v have copies; expected %d", unconfirmedID, copies, expected)
	}
	s.setOnline(true, unconfirmedID)
	s.waitForCondition("the file is at its limit", policyHour, func() bool { return len(s.listDiskCopies(file)) == copyLimit })
}

func TestUnconfirmedRemovalOfSurplusCopyLeavesThreeGroups(t *testing.T) {
	runAtLowLimits(t, func(s *simulation, copyLimit int) {
		var hasStopped atomic.Bool
		s.configureTerm = func(_ context.Context, config *Config) {
			config.Network = removalLosingNetwork{config.Network, s, &hasStopped}
		}
		s.stopLeader()
		s.startLeader()
		file := s.uploadFiles(1, 1000)[0]
		returning := s.listDiskCopies(file)[0]
		s.setOnline(false, returning)
		s.waitForCondition("the expired holder is replaced", 20*policyDay, func() bool { return len(s.listDiskCopies(file)) > copyLimit })
		time.Sleep(policyHour)
		s.setOnline(true, returning)
		s.waitForCondition("a holder removes its copy", time.Minute, hasStopped.Load)
		s.requireUncertainSlotKeepsThreeGroups(file)
	})
}

// destinationLosingNetwork stops the first destination of a repair, before that receives any byte.
type destinationLosingNetwork struct {
	Network
	simulation *simulation
	hasStopped *atomic.Bool
}

func (n destinationLosingNetwork) RouteToGateway(peerID uint64) (link.Caller, error) {
	gateway, err := n.Network.RouteToGateway(peerID)
	if err != nil {
		return nil, err
	}
	return callerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		transfer := &wire.CopyFilesRequest{}
		if proto.Unmarshal(request.Header, transfer) == nil && transfer.DestinationPeerId != 0 && !n.hasStopped.Swap(true) {
			n.simulation.setOnline(false, transfer.DestinationPeerId)
			return link.Response{}, link.Errorf(link.CodeUnavailable, "peer %d has stopped", transfer.DestinationPeerId)
		}
		return gateway.Call(ctx, request)
	}), nil
}

// replaceExpiredHolder returns a file that is at the copy limit without its first holder, which has expired, and its first holders.
func (s *simulation) replaceExpiredHolder() (*simulatedFile, []uint64) {
	file := s.uploadFiles(40, smallFileSize)[0]
	holderIDs := s.listDiskCopies(file)
	s.setOnline(false, holderIDs[0])
	s.waitForCondition("the expired holder is replaced", 20*policyDay, func() bool {
		return len(s.listReadableCopies(file)) == s.settings.GetCopyLimit()
	})
	time.Sleep(policyHour) // The clock is virtual.
	return file, holderIDs
}

func TestSlotOfInterruptedRepairLeavesThreeGroups(t *testing.T) {
	runAtLowLimits(t, func(s *simulation, copyLimit int) {
		var hasStopped atomic.Bool
		s.configureTerm = func(_ context.Context, config *Config) {
			config.Network = destinationLosingNetwork{config.Network, s, &hasStopped}
		}
		s.stopLeader()
		s.startLeader()
		hasStopped.Store(true)
		file, holderIDs := s.replaceExpiredHolder()
		hasStopped.Store(false)
		s.loseFile(true, file, holderIDs[1])
		s.waitForCondition("a repair loses its destination", 5*policyDay, hasStopped.Load)
		if copies := s.listDiskCopies(file); len(copies) != copyLimit {
			s.t.Fatalf("the peers %v have copies; expected %d, including the expired holder's", copies, copyLimit)
		}
		s.setOnline(true, holderIDs[0])
		s.requireUncertainSlotKeepsThreeGroups(file)
	})
}

// The leader receives the same messages as in TestSlotOfInterruptedRepairLeavesThreeGroups, but the slot is filled.
func TestSlotOfUnconfirmedRepairCountsTowardLimit(t *testing.T) {
	runAtLowLimits(t, func(s *simulation, copyLimit int) {
		var losesAnswer atomic.Bool
		s.configureTerm = func(_ context.Context, config *Config) {
			config.Network = copyLosingNetwork{config.Network, s, &losesAnswer}
		}
		s.stopLeader()
		s.startLeader()
		file, holderIDs := s.replaceExpiredHolder()
		losesAnswer.Store(true)
		s.loseFile(true, file, holderIDs[1])
		s.waitForCondition("a repair loses its answer", 5*policyDay, func() bool { return !losesAnswer.Load() })
		if copies := s.listDiskCopies(file); len(copies) != copyLimit+1 || !slices.Contains(copies, holderIDs[1]) {
			s.t.Fatalf("the peers %v have copies; expected %d, including peer %d", copies, copyLimit+1, holderIDs[1])
		}
		s.setOnline(true, holderIDs[0])
		s.requireLimitBesideUnconfirmedCopy(file, holderIDs[1])
	})
}

func TestUnconfirmedCopyCountsTowardLimitOfFileInTwoGroups(t *testing.T) {
	runSimulation(t, layout{12, 3, 4, 0}, func(s *simulation) {
		var losesAnswer atomic.Bool
		s.configureTerm = func(_ context.Context, config *Config) {
			config.Network = copyLosingNetwork{config.Network, s, &losesAnswer}
		}
		s.raiseFloorToTarget()
		file, holderIDs := s.replaceExpiredHolder()
		losesAnswer.Store(true)
		s.loseFile(true, file, holderIDs[1])
		s.waitForCondition("a repair loses its answer", 5*policyDay, func() bool { return !losesAnswer.Load() })
		s.editPeers(func(peer *mockPeer) {
			peer.spec.TimeZoneMinutes, peer.spec.Network = new(int32(0)), fmt.Sprint("network", peer.id%2)
		}, s.listPeers(func(*mockPeer) bool { return true })...)
		s.setOnline(true, holderIDs[0])
		s.requireLimitBesideUnconfirmedCopy(file, holderIDs[1])
	})
}
