package gatewayd

import (
	"context"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// linkedPeer is one peer whose connection lasts.
type linkedPeer struct{ sealed []byte }

func (*linkedPeer) ListOnlinePeers() []uint64    { return []uint64{1} }
func (*linkedPeer) IsLocal(uint64) bool          { return true }
func (*linkedPeer) SetWitnessBootID(_, _ uint64) {}

func (*linkedPeer) GetPeer(uint64) (state presence.State, report *wire.PeerPresence) {
	return state, &wire.PeerPresence{BootId: 1, ConnectionId: 1}
}

func (p *linkedPeer) Route(uint64) link.Caller {
	mux := link.NewMux()
	wire.ExchangeRevocations.Handle(mux, func(_ context.Context, request *wire.ExchangeRevocationsRequest) (*wire.SealedRevocations, error) {
		if len(request.Sealed) > 0 {
			p.sealed = request.Sealed
		}
		return &wire.SealedRevocations{Sealed: p.sealed}, nil
	})
	return mux
}

func TestGatewayWithoutLeaseLearnsOfItsRemoval(t *testing.T) {
	peer, hasLeases := &linkedPeer{}, true
	directory := &wire.Directory{Version: 1, GatewayAddresses: []string{"own", "other"}}
	own := &wire.RevocationRecord{Directory: extractRevocations(directory)}
	exchange := &revocationExchange{
		peers: peer, offers: map[uint64]recordOffer{}, answered: map[uint64]bool{}, adoptRevocations: func(*wire.Directory) {},
		getOwnRecord: func() *wire.RevocationRecord { return own }, hasAllLeases: func() bool { return hasLeases },
	}
	requireRemoval := func(expected bool) {
		t.Helper()
		exchange.pollTime = time.Time{}
		exchange.runRound(t.Context())
		if actual := exchange.getEvidence().showsRemoval("own", directory); actual != expected {
			t.Fatalf("with hasLeases %t, showsRemoval is %t; expected %t", hasLeases, actual, expected)
		}
	}
	requireRemoval(false)
	var err error
	peer.sealed, err = sealRecord(crypt.Key{}, &wire.RevocationRecord{Directory: extractRevocations(&wire.Directory{Version: 2, GatewayAddresses: []string{"other"}})})
	testutil.RequireNoError(t, err)
	hasLeases = false
	requireRemoval(true)

	// The coordinators still list the gateway, so the record is of a lost history.
	for _, hasLeases = range []bool{true, false} {
		requireRemoval(false)
	}
}
