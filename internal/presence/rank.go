package presence

import (
	"cmp"
	"hash/fnv"
	"slices"
)

// RankGateways returns addresses in the peer's rendezvous order. A peer links to the first two that answer.
//
// Peers and servers must agree on the order, so the hash functions are part of the protocol.
func RankGateways(peerID uint64, addresses []string) []string {
	ranked := slices.Clone(addresses)
	slices.SortFunc(ranked, func(a, b string) int {
		return cmp.Or(
			cmp.Compare(computeScore(peerID, hashAddress(b)), computeScore(peerID, hashAddress(a))),
			cmp.Compare(a, b))
	})
	return slices.Compact(ranked)
}

func hashAddress(address string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(address)) // A hash.Hash never returns an error.
	return mixBits(hash.Sum64())
}

func computeScore(peerID, addressHash uint64) uint64 { return mixBits(peerID ^ addressHash) }

// mixBits is the SplitMix64 finalizer.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// selectHomeGateways returns the peer's two top-ranked gateways, or nil elements when there are fewer.
// The gateways must be sorted by address, which resolves ties as RankGateways does.
func selectHomeGateways(peerID uint64, gateways []*gateway) (homes [2]*gateway) {
	var scores [2]uint64
	for _, candidate := range gateways {
		switch score := computeScore(peerID, candidate.addressHash); {
		case homes[0] == nil || score > scores[0]:
			homes, scores = [2]*gateway{candidate, homes[0]}, [2]uint64{score, scores[0]}
		case homes[1] == nil || score > scores[1]:
			homes[1], scores[1] = candidate, score
		}
	}
	return homes
}
