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

// OrderGateways returns the fields of a HelloResponse. ordered takes the sites in turn, each in the peer's rendezvous order, so
// that its first two are in different sites and its third in a further one. listed omits the gateways that rank between those
// two, so that RankGateways(peerID, listed) begins with them too. Without sites, ordered is nil. d may be nil.
func (d *Directory) OrderGateways(peerID uint64, addresses []string) (listed, ordered []string) {
	if !slices.ContainsFunc(addresses, func(address string) bool { return d.GetSite(address) != "" }) || len(addresses) <= 2 {
		return addresses, nil
	}
	ranked := RankGateways(peerID, addresses)
	rounds, siteCounts := map[string]int{}, map[string]int{}
	for _, address := range ranked {
		if site := d.GetSite(address); site != "" {
			rounds[address] = siteCounts[site]
			siteCounts[site]++
		}
	}
	ordered = slices.SortedStableFunc(slices.Values(ranked), func(left, right string) int { return cmp.Compare(rounds[left], rounds[right]) })
	omitted := ranked[1:slices.Index(ranked, ordered[1])]
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return slices.Contains(omitted, address) }), ordered
}
