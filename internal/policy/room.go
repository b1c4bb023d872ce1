package policy

import "slices"

// roomRule is what decides, beside the volume's size, whether a peer has room in a search.
type roomRule struct {
	reserveShare     float64
	allowsPartialFit bool
}

func (r roomRule) hasSpace(space peerSpace, volumeBytes int64) bool {
	if r.allowsPartialFit {
		volumeBytes = 1
	}
	return space.hasRoom(volumeBytes, r.reserveShare)
}

func (s *search) getRoomRule() roomRule { return roomRule{s.reserveShare, s.allowsPartialFit} }

// hasCandidateWithRoom reports whether any candidate has room for volumeBytes. No room changes during a plan, so only the plan's first
// failure under a rule scans all candidates.
func (p *Planner) hasCandidateWithRoom(rule roomRule, volumeBytes int64) bool {
	if unfitBytes, isKnown := p.unfitBytes[rule]; isKnown {
		return volumeBytes < unfitBytes
	}
	hasRoom := func(index PeerIndex, bytes int64) bool {
		return (&pricing{volumeBytes: bytes}).hasCapacity(&p.population.profiles[index], p.loads[index]) && rule.hasSpace(p.population.peers[index].space, bytes)
	}
	if slices.ContainsFunc(p.population.candidates, func(index PeerIndex) bool { return hasRoom(index, volumeBytes) }) {
		return true
	}
	var unfitBytes int64
	for _, index := range p.population.candidates {
		// This binary search ends at once for a candidate with no more room than an earlier one.
		for upperBytes := volumeBytes; unfitBytes < upperBytes && hasRoom(index, unfitBytes); {
			if middleBytes := unfitBytes + (upperBytes-unfitBytes)/2; hasRoom(index, middleBytes) {
				unfitBytes = middleBytes + 1
			} else {
				upperBytes = middleBytes
			}
		}
	}
	if p.unfitBytes == nil {
		p.unfitBytes = map[roomRule]int64{}
	}
	p.unfitBytes[rule] = unfitBytes
	return false
}

// HasCapacityAfterPlan reports whether HasCapacity holds for any online peer that accepts copies. The population and the loads must
// not have changed since PlanRepairs.
func (p *Planner) HasCapacityAfterPlan(volumeBytes int64) bool {
	return p.hasCandidateWithRoom(roomRule{}, volumeBytes)
}
