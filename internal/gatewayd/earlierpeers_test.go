package gatewayd

import (
	"errors"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/testutil"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// Peers 1 to 3 keep a record, and 4 to 10 are of an earlier release. Peers 8 to 10 are offline.
func TestOfflinePeersOfEarlierReleaseDoNotPreventQuorum(t *testing.T) {
	exchange := &revocationExchange{answered: map[uint64]bool{}}
	exchange.setRecentPeers([]uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
	for peerID := uint64(1); peerID <= 7; peerID++ {
		var stored *wire.RevocationRecord
		if peerID <= 3 {
			stored = &wire.RevocationRecord{}
		}
		exchange.countAnswer(peerID, stored)
	}
	var symptom error
	if !exchange.getEvidence().hasQuorum() {
		symptom = errors.New("all peers that keep a record have answered, and are no quorum")
	}
	testutil.ExpectFailure(t, "offline peers of an earlier release count against a gateway's quorum", symptom)
}
