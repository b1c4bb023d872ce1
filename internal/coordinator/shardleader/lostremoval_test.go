package shardleader

import (
	"context"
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

// requireUncertainSlotCostsOneCopy requires copyLimit-1 copies until the holder of an empty slot expires, and then copyLimit.
func (s *simulation) requireUncertainSlotCostsOneCopy(file *simulatedFile, copyLimit int) {
	s.t.Helper()
	for start := time.Now(); time.Since(start) < departureTimeout+policyDay; time.Sleep(oracleInterval) {
		s.requireReadable(copyLimit-1, file)
	}
	s.requireReadable(copyLimit, file)
}

func TestUnconfirmedRemovalOfSurplusCopyCostsAtMostOneCopy(t *testing.T) {
	runSimulation(t, layout{12, 12, 3, 0}, func(s *simulation) {
		var hasStopped atomic.Bool
		s.configureTerm = func(_ context.Context, config *Config) {
			config.Network = removalLosingNetwork{config.Network, s, &hasStopped}
		}
		s.stopLeader()
		s.startLeader()
		file := s.uploadFiles(1, 1000)[0]
		returning := s.listDiskCopies(file)[0]
		s.setOnline(false, returning)
		time.Sleep(4 * policyDay)
		if copies := s.listDiskCopies(file); len(copies) != 4 {
			s.t.Fatalf("the peers %v have copies; expected the expired holder and three others", copies)
		}
		s.setOnline(true, returning)
		s.waitForCondition("a holder removes its copy", time.Minute, hasStopped.Load)
		s.requireUncertainSlotCostsOneCopy(file, 3)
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

func TestSlotOfInterruptedRepairCostsAtMostOneCopy(t *testing.T) {
	runSimulation(t, layout{12, 12, 3, 0}, func(s *simulation) {
		var hasStopped atomic.Bool
		s.configureTerm = func(_ context.Context, config *Config) {
			config.Network = destinationLosingNetwork{config.Network, s, &hasStopped}
		}
		s.stopLeader()
		s.startLeader()
		hasStopped.Store(true)
		file := s.uploadFiles(40, smallFileSize)[0]
		holderIDs := s.listDiskCopies(file)
		returning := holderIDs[0]
		s.setOnline(false, returning)
		time.Sleep(4 * policyDay) // The clock is virtual.
		s.requireReadable(3, file)
		hasStopped.Store(false)
		s.loseFile(true, file, holderIDs[1])
		s.waitForCondition("a repair loses its destination", 5*policyDay, hasStopped.Load)
		if copies := s.listDiskCopies(file); len(copies) != 3 {
			s.t.Fatalf("the peers %v have copies; expected the expired holder and two others", copies)
		}
		s.setOnline(true, returning)
		s.requireUncertainSlotCostsOneCopy(file, 3)
	})
}

// The leader receives the same messages as in TestSlotOfInterruptedRepairCostsAtMostOneCopy, but the slot is filled.
func TestSlotOfUnconfirmedRepairCountsTowardLimit(t *testing.T) {
	runSimulation(t, layout{12, 12, 3, 0}, func(s *simulation) {
		var losesAnswer atomic.Bool
		s.configureTerm = func(_ context.Context, config *Config) {
			config.Network = copyLosingNetwork{config.Network, s, &losesAnswer}
		}
		s.stopLeader()
		s.startLeader()
		file := s.uploadFiles(40, smallFileSize)[0]
		holderIDs := s.listDiskCopies(file)
		s.setOnline(false, holderIDs[0])
		time.Sleep(4 * policyDay) // The clock is virtual.
		s.requireReadable(3, file)
		losesAnswer.Store(true)
		s.loseFile(true, file, holderIDs[1])
		s.waitForCondition("a repair loses its answer", 5*policyDay, func() bool { return !losesAnswer.Load() })
		if copies := s.listDiskCopies(file); len(copies) != 4 {
			s.t.Fatalf("the peers %v have copies; expected the expired holder and three others", copies)
		}
		s.setOnline(true, holderIDs[0])
		s.waitForCondition("the file is at its limit", time.Minute, func() bool { return len(s.listDiskCopies(file)) == 3 })
	})
}
