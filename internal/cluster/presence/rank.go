package presence

import "github.com/selwyn-commons/holdfast/client/owner"

// selectHomeGateways returns the peer's two top-ranked gateways, or nil elements when there are fewer.
// The gateways must be sorted by address, which resolves ties as wire.RankGateways does.
func selectHomeGateways(peerID uint64, gateways []*gateway) (homes [2]*gateway) {
	var scores [2]uint64
	for _, candidate := range gateways {
		switch score := owner.ComputeScore(peerID, candidate.id); {
		case homes[0] == nil || score > scores[0]:
			homes, scores = [2]*gateway{candidate, homes[0]}, [2]uint64{score, scores[0]}
		case homes[1] == nil || score > scores[1]:
			homes[1], scores[1] = candidate, score
		}
	}
	return homes
}
