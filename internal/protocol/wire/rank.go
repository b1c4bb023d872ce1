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

// SplitGateways divides addresses so that the first two of RankGateways(peerID, listed) are in different sites, if any two
// are. deferred has the gateways that rank between those two. Peers of every release rank the list that they are given, so
// this needs no change in them. d may be nil.
func (d *Directory) SplitGateways(peerID uint64, addresses []string) (listed, deferred []string) {
	if len(d.GetServerSites()) == 0 || len(addresses) <= 2 {
		return addresses, nil
	}
	ranked := RankGateways(peerID, addresses)
	deferredCount := slices.IndexFunc(ranked[1:], func(address string) bool { return !d.SharesSite(address, ranked[0]) })
	if deferredCount <= 0 {
		return addresses, nil
	}
	deferred = ranked[1 : 1+deferredCount]
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return slices.Contains(deferred, address) }), deferred
}
