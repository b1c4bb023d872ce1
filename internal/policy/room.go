package policy

import (
	"cmp"
	"slices"
)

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

// roomRanking has the candidates with any room under one rule, by descending room.
type roomRanking struct {
	candidates []PeerIndex
	roomBytes  []int64
}

// computeRoom returns the size of the largest volume that a repair may put on a peer.
func (p *Planner) computeRoom(index PeerIndex, rule roomRule) int64 {
	roomBytes, space := p.population.profiles[index].capacityBytes-p.loads[index], p.population.peers[index].space
	if !rule.hasSpace(space, 1) {
		return 0
	}
	if space.isReported && !rule.allowsPartialFit {
		roomBytes = min(roomBytes, space.computeRoom(rule.reserveShare))
	}
	return roomBytes
}

// listCandidatesWithRoom returns the candidates that have room for volumeBytes under a rule for repairs. No room changes
// during a plan, so only its first call for each rule visits all candidates.
func (p *Planner) listCandidatesWithRoom(rule roomRule, volumeBytes int64) []PeerIndex {
	ranking := p.roomRankings[rule]
	if ranking == nil {
		ranking = p.rankByRoom(rule)
		p.roomRankings[rule] = ranking
	}
	count, _ := slices.BinarySearchFunc(ranking.roomBytes, volumeBytes-1, func(roomBytes, target int64) int { return cmp.Compare(target, roomBytes) })
	return ranking.candidates[:count:count]
}

func (p *Planner) rankByRoom(rule roomRule) *roomRanking {
	type entry struct {
		roomBytes int64
		index     PeerIndex
	}
	var entries []entry
	for _, index := range p.population.candidates {
		if roomBytes := p.computeRoom(index, rule); roomBytes > 0 {
			entries = append(entries, entry{roomBytes, index})
		}
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(b.roomBytes, a.roomBytes) })
	ranking := &roomRanking{make([]PeerIndex, len(entries)), make([]int64, len(entries))}
	for position, entry := range entries {
		ranking.candidates[position], ranking.roomBytes[position] = entry.index, entry.roomBytes
	}
	return ranking
}

// restrictToRoom makes a search of the current plan draw only from the candidates with room, unless that is a large share of
// them, and reports whether there are any. The share is estimated without a visit of all candidates.
func (p *Planner) restrictToRoom(s *search) bool {
	const probeCount = 16
	rule, candidates := s.getRoomRule(), p.population.candidates
	if p.roomRankings[rule] == nil && len(candidates) > 0 {
		roomyCount := 0
		for probe := range probeCount {
			if p.computeRoom(candidates[probe*len(candidates)/probeCount], rule) >= max(s.volumeBytes, 1) {
				roomyCount++
			}
		}
		if roomyCount*2 >= probeCount {
			s.candidates = nil
			return true
		}
	}
	s.candidates = p.listCandidatesWithRoom(rule, s.volumeBytes)
	return len(s.candidates) > 0
}

// ForgetRoom must precede HasCandidateWithRoom if the population or the loads have changed since PlanRepairs.
func (p *Planner) ForgetRoom() {
	p.loads = extendSlice(p.loads, p.population.countPeers())
	clear(p.roomRankings)
}

// HasCandidateWithRoom reports whether an online, accepting peer other than excluded has room for a last copy of volumeBytes.
func (p *Planner) HasCandidateWithRoom(volumeBytes int64, excluded []PeerIndex) bool {
	s := search{pricing: pricing{volumeBytes: volumeBytes}}
	return p.restrictToRoom(&s) && slices.ContainsFunc(p.listCandidates(&s), func(index PeerIndex) bool {
		return p.computeRoom(index, roomRule{}) >= max(volumeBytes, 1) && !slices.Contains(excluded, index)
	})
}
