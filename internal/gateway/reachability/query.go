package reachability

import (
	"context"
	"crypto/hmac"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	directTimeout = 300 * time.Millisecond
	// relayTimeout covers five round trips of a home link.
	relayTimeout = 1500 * time.Millisecond
	// maxRelayAttempts bounds the peers of earlier releases that one query tries.
	maxRelayAttempts = 16
)

var errInvalidMAC = errors.New("the reachability response has an invalid MAC")

// ServeRequest serves wire.GetReachability.
func (m *Monitor) ServeRequest(_ context.Context, request *wire.ReachabilityRequest) (*wire.ReachabilityResponse, error) {
	encoded, err := proto.Marshal(m.measureReachability())
	return &wire.ReachabilityResponse{Reachability: encoded, Mac: m.computeMAC(request.Nonce, m.config.Address, encoded)}, err
}

func (m *Monitor) computeMAC(nonce uint64, address string, reachability []byte) []byte {
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, nonce), uint32(len(address)))
	mac := m.config.Key.Derive("gateway reachability v1", slices.Concat(header, []byte(address), reachability))
	return mac[:]
}

// askGateways passes each answer to recordAnswer, on the caller's goroutine, until that returns true.
func askGateways(ctx context.Context, timeout time.Duration, addresses []string,
	askGateway func(context.Context, string) (*wire.Reachability, error), recordAnswer func(string, *wire.Reachability) bool,
) {
	type answer struct {
		address      string
		reachability *wire.Reachability
		err          error
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answers := make(chan answer, len(addresses))
	for _, address := range addresses {
		calls.Go(func() {
			reachability, err := askGateway(ctx, address)
			answers <- answer{address, reachability, err}
		})
	}
	for range addresses {
		if next := <-answers; next.err == nil && recordAnswer(next.address, next.reachability) {
			return
		}
	}
}

func (m *Monitor) askDirectly(ctx context.Context, address string) (*wire.Reachability, error) {
	return m.requestReachability(ctx, m.config.GetGateway(address), address)
}

// askThroughPeer tries the peer that answered last, or else random ones until one knows the method.
func (m *Monitor) askThroughPeer(ctx context.Context, address string) (*wire.Reachability, error) {
	peerIDs := m.config.ListLocalPeers()
	rand.Shuffle(len(peerIDs), func(left, right int) { peerIDs[left], peerIDs[right] = peerIDs[right], peerIDs[left] })
	if index := slices.Index(peerIDs, m.relayPeerID.Swap(0)); index >= 0 {
		peerIDs[0], peerIDs[index] = peerIDs[index], peerIDs[0]
	}
	for _, peerID := range peerIDs[:min(len(peerIDs), maxRelayAttempts)] {
		reachability, err := m.requestReachability(ctx, m.config.GetPeer(peerID), address)
		if err == nil {
			m.relayPeerID.Store(peerID)
		}
		if link.GetCode(err) != link.CodeInvalid {
			return reachability, err
		}
	}
	return nil, link.Errorf(link.CodeUnavailable, "no peer passed the request on to gateway %s", address)
}

func (m *Monitor) requestReachability(ctx context.Context, caller link.Caller, address string) (*wire.Reachability, error) {
	nonce := rand.Uint64()
	response, err := wire.GetReachability.Call(ctx, caller, &wire.ReachabilityRequest{Nonce: nonce, GatewayAddress: address})
	if err != nil {
		return nil, err
	}
	if !hmac.Equal(response.Mac, m.computeMAC(nonce, address, response.Reachability)) {
		return nil, errInvalidMAC
	}
	reachability := &wire.Reachability{}
	return reachability, proto.Unmarshal(response.Reachability, reachability)
}
