package locate

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
)

// setOnlinePeers connects emptyCount peers that have no copy, and then holderIDs.
func (s *simulation) setOnlinePeers(emptyCount int, holderIDs ...uint64) {
	peerIDs := slices.Clone(holderIDs)
	for index := range uint64(emptyCount) {
		peerIDs = append(peerIDs, 100+index)
	}
	s.onlinePeerIDs.Store(&peerIDs)
}

// readAfterReturn fails one read, connects a holder that the catalog does not list, and then laterCount empty peers. It returns
// the result of the next read.
func readAfterReturn(t *testing.T, emptyPeerCount, laterCount int) (err error) {
	const expiredID = 2
	runSimulation(t, 0, &outcomeCounts{}, func(s *simulation) {
		g, file := s.addGateway("first"), newSimulatedFile(0)
		s.holderIDs = []uint64{expiredID}
		s.setOnlinePeers(emptyPeerCount)
		s.restartGateway(g)
		s.uploadFile(file)
		time.Sleep(settlingTime)
		readFile := func() error {
			location, err := g.resolver.Load().Resolve(s.ctx, file.sha256)
			testutil.RequireNoError(s.t, err)
			return location.ReadWithRetries(s.ctx, func(location *Location) error {
				if !slices.Contains(location.Holders, expiredID) {
					return ErrUnavailable
				}
				return nil
			})
		}
		if err := readFile(); !errors.Is(err, ErrUnavailable) {
			s.t.Fatalf("the read without a holder returned %v; expected %v", err, ErrUnavailable)
		}
		s.setOnlinePeers(emptyPeerCount)
		s.onlinePeerIDs.Store(new(slices.Insert(slices.Clone(*s.onlinePeerIDs.Load()), laterCount, expiredID)))
		err = readFile()
	})
	return err
}

func TestReadFindsExpiredHolderAtItsReturnInLargeCluster(t *testing.T) {
	for _, peerCount := range []int{100, 9000, 30_000} {
		if err := readAfterReturn(t, peerCount, 0); err != nil {
			t.Errorf("beside %d other peers, the read returned %v", peerCount, err)
		}
	}
}

func TestReadFindsExpiredHolderDuringMassReturnInLargeCluster(t *testing.T) {
	symptom := readAfterReturn(t, 9000, presence.MaxArrivalCount)
	if symptom != nil && !errors.Is(symptom, ErrUnavailable) {
		t.Fatal(symptom)
	}
	testutil.ExpectFailure(t, "in a large cluster, a file gets 503 just after its only holder returns from expiry among many other peers", symptom)
}

// startGatewayWithoutCatalog returns a confirmed gateway that reaches only peers.
func (s *simulation) startGatewayWithoutCatalog() *simulatedGateway {
	g := s.addGateway("first")
	s.restartGateway(g)
	time.Sleep(settlingTime)
	g.isLeaderCutOff.Store(true)
	g.isReplicaCutOff.Store(true)
	time.Sleep(2 * modelLease)
	return g
}

// A search asks the peers in a random order, so one read shows little.
func TestSearchFindsOnlyHolderInLargeCluster(t *testing.T) {
	runSimulation(t, 0, &outcomeCounts{}, func(s *simulation) {
		g := s.startGatewayWithoutCatalog()
		for number := range byte(21) {
			file := newSimulatedFile(number)
			s.uploadFile(file)
			if _, err := g.resolver.Load().Resolve(s.ctx, file.sha256); err != nil {
				s.t.Fatalf("read %d failed although the holder is online: %v", number, err)
			}
			s.setOnlinePeers(30_000, 1)
		}
	})
}

func TestSearchOfLargeClusterEndsWithItsLastRead(t *testing.T) {
	runSimulation(t, 0, &outcomeCounts{}, func(s *simulation) {
		g := s.startGatewayWithoutCatalog()
		s.setOnlinePeers(100_000)
		ctx, cancel := context.WithTimeout(s.ctx, 2*searchTimeout)
		defer cancel()
		if _, err := g.resolver.Load().Resolve(ctx, newSimulatedFile(0).sha256); !errors.Is(err, context.DeadlineExceeded) {
			s.t.Errorf("the read returned %v; expected its own timeout", err)
		}
		time.Sleep(time.Millisecond)
		callCount := g.routeCount.Load()
		if time.Sleep(time.Minute); g.routeCount.Load() != callCount {
			s.t.Errorf("the search made %d calls after its read had ended; expected none", g.routeCount.Load()-callCount)
		}
	})
}
