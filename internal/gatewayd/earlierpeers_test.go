package gatewayd

import (
	"context"
	"maps"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/testutil"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// mixedPeers has the peers 1 to 3, which keep a record, and others of an earlier release.
type mixedPeers struct {
	revocationPeers
	bootIDs map[uint64]uint64
}

func (p mixedPeers) Route(peerID uint64) link.Caller {
	mux := link.NewMux()
	if peerID <= 3 {
		wire.ExchangeRevocations.Handle(mux, func(_ context.Context, request *wire.ExchangeRevocationsRequest) (*wire.SealedRevocations, error) {
			return &wire.SealedRevocations{Sealed: request.Sealed}, nil
		})
	}
	return mux
}

func (p mixedPeers) SetWitnessBootID(peerID, bootID uint64) { p.bootIDs[peerID] = bootID }

// startExchange starts a gateway whose disk has storedBootIDs, and lets the peers 1 to onlineCount answer from the process bootID.
func startExchange(t *testing.T, storedBootIDs map[uint64]uint64, onlineCount, bootID uint64) (hasQuorum bool, bootIDs map[uint64]uint64) {
	peers := mixedPeers{bootIDs: map[uint64]uint64{}}
	exchange := &revocationExchange{peers: peers, answered: map[uint64]bool{}, adoptRevocations: func(*wire.Directory) {}}
	exchange.setRecentPeers(storedBootIDs)
	for peerID := uint64(1); peerID <= onlineCount; peerID++ {
		testutil.RequireNoError(t, exchange.exchangeRecord(t.Context(), peerID, bootID, &wire.RevocationRecord{Directory: extractRevocations(nil)}))
	}
	maps.DeleteFunc(peers.bootIDs, func(_, bootID uint64) bool { return bootID == 0 })
	return exchange.getEvidence().hasQuorum(), peers.bootIDs
}

func TestOfflinePeersOfEarlierReleaseDoNotPreventQuorum(t *testing.T) {
	_, stored := startExchange(t, nil, 10, 1)
	if hasQuorum, _ := startExchange(t, stored, 7, 1); !hasQuorum {
		t.Errorf("the disk lists %v, and the peers 1 to 7 are no quorum; expected one, because all that keep a record have answered", stored)
	}
}

func TestRestartedPeersAreNoQuorum(t *testing.T) {
	_, stored := startExchange(t, nil, 3, 1)
	if hasQuorum, _ := startExchange(t, stored, 3, 2); hasQuorum {
		t.Error("peers with new boot IDs are a quorum; expected none")
	}
}
