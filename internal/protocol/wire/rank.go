package wire

import (
	"cmp"
	"slices"

	"github.com/selwyn-commons/holdfast/client/owner"
)

// RankGateways returns addresses in the peer's rendezvous order. A peer links to the first two, and to later ones while those do not answer.
//
// Peers and servers must agree on the order, so the hash functions are part of the protocol.
func RankGateways(peerID uint64, addresses []string) []string {
	type scoredAddress struct {
		address string
		score   uint64
	}
	scored, ranked := make([]scoredAddress, len(addresses)), slices.Clone(addresses)
	for index, address := range addresses {
		scored[index] = scoredAddress{address, owner.ComputeScore(peerID, owner.ComputeGatewayID(address))}
	}
	slices.SortFunc(scored, func(a, b scoredAddress) int {
		return cmp.Or(cmp.Compare(b.score, a.score), cmp.Compare(a.address, b.address))
	})
	for index := range scored {
		ranked[index] = scored[index].address
	}
	return slices.Compact(ranked)
}
