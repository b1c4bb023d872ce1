package shardleader

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const overloadedPeerID = 1

// overloadNetwork makes overloadedPeerID refuse the gateways' reads while isOverloaded is set.
type overloadNetwork struct {
	Network
	isOverloaded *atomic.Bool
	refusal      *wire.CopyFilesResponse
}

func (n overloadNetwork) RouteToGateway(peerID uint64) (link.Caller, error) {
	gateway, err := n.Network.RouteToGateway(peerID)
	if err != nil {
		return nil, err
	}
	mux := link.NewMux()
	wire.CopyFiles.Handle(mux, func(ctx context.Context, request *wire.CopyFilesRequest) (*wire.CopyFilesResponse, error) {
		if n.isOverloaded.Load() && slices.Equal(request.SourcePeerIds, []uint64{overloadedPeerID}) {
			return n.refusal, nil
		}
		return wire.CopyFiles.Call(ctx, gateway, request)
	})
	return mux, nil
}

// runOverloadSimulation runs test with a file that all four peers hold.
func runOverloadSimulation(t *testing.T, isServing bool, test func(s *simulation, file *simulatedFile, isOverloaded *atomic.Bool)) {
	refusal := &wire.CopyFilesResponse{Failure: "overloaded", IsSourceOverloaded: true, IsSourceServing: isServing}
	runSimulation(t, layout{4, 4, 4, 4}, func(s *simulation) {
		isOverloaded := &atomic.Bool{}
		s.configureTerm = func(_ context.Context, config *Config) {
			config.Network = overloadNetwork{config.Network, isOverloaded, refusal}
		}
		s.stopLeader()
		s.startLeader()
		files := s.uploadFiles(2, smallFileSize)
		time.Sleep(policyHour) // The first inventories end.
		test(s, files[0], isOverloaded)
	})
}

func (s *simulation) isOverloadedPeerDistrusted() bool {
	return s.leader.Load().PeerTable.GetPeer(overloadedPeerID).Distrusted
}

func (s *simulation) requireDistrustDuring(duration time.Duration, expected bool) {
	s.t.Helper()
	for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Second) {
		if s.isOverloadedPeerDistrusted() != expected {
			s.t.Fatalf("Distrusted is %t after %v; expected %t", !expected, time.Since(start), expected)
		}
	}
}

func TestOverloadedPeerThatServesClientsStaysTrusted(t *testing.T) {
	runOverloadSimulation(t, true, func(s *simulation, _ *simulatedFile, isOverloaded *atomic.Bool) {
		isOverloaded.Store(true)
		s.requireDistrustDuring(45*time.Minute, false)
	})
}

func TestOverloadedPeerThatPassesSomeAuditsStaysTrusted(t *testing.T) {
	runOverloadSimulation(t, false, func(s *simulation, _ *simulatedFile, isOverloaded *atomic.Bool) {
		for range 2 {
			isOverloaded.Store(true)
			s.requireDistrustDuring(25*time.Minute, false)
			isOverloaded.Store(false)
			s.requireDistrustDuring(time.Minute, false)
		}
	})
}

func TestOverloadedPeerThatServesNothingStopsCounting(t *testing.T) {
	runOverloadSimulation(t, false, func(s *simulation, _ *simulatedFile, isOverloaded *atomic.Bool) {
		isOverloaded.Store(true)
		time.Sleep(20 * time.Minute)
		s.setOnline(false, overloadedPeerID)
		time.Sleep(policyHour)
		s.setOnline(true, overloadedPeerID)
		s.waitForCondition("the peer is distrusted", 20*time.Minute, s.isOverloadedPeerDistrusted)
		s.requireDistrustDuring(5*time.Minute, true)
		if histogram := s.getStatus().FilesByReachableCopies; histogram[3] != 2 {
			s.t.Fatalf("files by reachable copies are %v; expected both to have 3", histogram)
		}
		isOverloaded.Store(false)
		s.waitForCondition("the peer is trusted", 3*time.Minute, func() bool { return !s.isOverloadedPeerDistrusted() })
	})
}

func TestOverloadedPeerHasNoFalseInventory(t *testing.T) {
	runOverloadSimulation(t, true, func(s *simulation, file *simulatedFile, isOverloaded *atomic.Bool) {
		isOverloaded.Store(true)
		claim := &catalogpb.CopyUpdate{VolumeId: file.volumeID, PeerId: overloadedPeerID, Listed: []byte(seqset.Of(file.generation))}
		if err := s.leader.Load().maintenance.reconciler.recordClaims(s.t.Context(), []*catalogpb.CopyUpdate{claim}); err == nil || errors.Is(err, errFalseInventory) {
			s.t.Fatalf("recordClaims returned %v; expected an error other than errFalseInventory, which permits an eviction", err)
		}
	})
}

func TestOverloadedPeerHasItsCopyRecheckedAfterwards(t *testing.T) {
	runOverloadSimulation(t, true, func(s *simulation, file *simulatedFile, isOverloaded *atomic.Bool) {
		s.editPeers(func(peer *mockPeer) { peer.refusesWrites = true }, overloadedPeerID)
		isOverloaded.Store(true)
		s.reportCorruptCopy(file, overloadedPeerID)
		s.editPeers(func(peer *mockPeer) { peer.inventoryVersion++ }, overloadedPeerID)
		time.Sleep(policyHour)
		isOverloaded.Store(false)
		s.waitForCondition("the copy is on record", 3*time.Minute, func() bool { return slices.Contains(s.listRecordedCopies(file), overloadedPeerID) })
	})
}

// servedNetwork has a gateway, other than the auditing one, whose clients every peer serves.
type servedNetwork struct{ Network }

func (servedNetwork) IsServingClients(context.Context, uint64) bool { return true }

func TestOverloadedPeerThatServesOtherGatewaysStaysTrusted(t *testing.T) {
	runOverloadSimulation(t, false, func(s *simulation, _ *simulatedFile, isOverloaded *atomic.Bool) {
		configureOverload := s.configureTerm
		s.configureTerm = func(term context.Context, config *Config) {
			configureOverload(term, config)
			config.Network = servedNetwork{config.Network}
		}
		s.stopLeader()
		s.startLeader()
		isOverloaded.Store(true)
		s.requireDistrustDuring(45*time.Minute, false)
	})
}
