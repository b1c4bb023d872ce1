package gatewayd

import (
	"context"
	"maps"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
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

func TestServerConfirmsTombstonesOnlyIfNoQuorumCanExist(t *testing.T) {
	for name, test := range map[string]struct {
		storedBootIDs                  map[uint64]uint64
		onlineIDs                      []uint64
		isDirectoryConfirmed, expected bool
	}{
		"earlier release":                 {nil, []uint64{4, 5, 6}, true, true},
		"earlier release without server":  {nil, []uint64{4, 5, 6}, false, false},
		"first peer upgrades":             {nil, []uint64{1, 5, 6}, true, true},
		"downgraded peers":                {map[uint64]uint64{4: 1, 5: 1}, []uint64{4, 5, 6}, true, true},
		"no peer":                         {nil, nil, true, false},
		"upgraded peers that are unknown": {nil, []uint64{1, 2, 3}, true, false},
		"upgraded peer is offline":        {map[uint64]uint64{1: 1}, []uint64{4, 5, 6}, true, false},
		"upgraded peer has restarted":     {map[uint64]uint64{1: 2}, []uint64{1, 5, 6}, true, false},
		"quorum":                          {map[uint64]uint64{1: 1}, []uint64{1, 2, 3}, true, true},
		"quorum without server":           {map[uint64]uint64{1: 1}, []uint64{1, 2, 3}, false, false},
	} {
		exchange := &revocationExchange{peers: mixedPeers{bootIDs: map[uint64]uint64{}}, answered: map[uint64]bool{}, adoptRevocations: func(*wire.Directory) {}}
		exchange.setRecentPeers(test.storedBootIDs)
		for _, peerID := range test.onlineIDs {
			testutil.RequireNoError(t, exchange.exchangeRecord(t.Context(), peerID, 1, &wire.RevocationRecord{Directory: extractRevocations(nil)}))
		}
		// The directory is of a released catalog version.
		evidence, directory := exchange.getEvidence(), &wire.Directory{GatewayAddresses: []string{"own"}}
		evidence.firstRecordTime = evidence.firstRecordTime.Add(-absentPeerTimeout)
		if actual := evidence.confirmsTombstones("own", directory, test.isDirectoryConfirmed); actual != test.expected {
			t.Errorf("%s: confirmsTombstones returned %t; expected %t", name, actual, test.expected)
		}
	}
}
