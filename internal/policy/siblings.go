package policy

import "slices"

// Siblings are peers of one computer. They fail together, so every rule that waits or removes counts them as one holder.
// Only the copy limit counts each of them.

// GetComputerID returns the peer's PeerSpec.ComputerID.
func (p *Population) GetComputerID(index PeerIndex) uint64 {
	if !p.statuses[index].hasComputerID {
		return 0
	}
	return p.peers[index].labels.computerID
}

// mergeSiblings returns one of peers for each computer: the one with the shortest absence. It returns peers itself if
// it has no siblings.
func (p *Population) mergeSiblings(peers []PeerIndex) []PeerIndex {
	merged := peers
	for position := len(peers) - 1; position > 0; position-- {
		computerID := p.GetComputerID(merged[position])
		if computerID == 0 {
			continue
		}
		sibling := slices.IndexFunc(merged[:position], func(other PeerIndex) bool { return p.GetComputerID(other) == computerID })
		if sibling < 0 {
			continue
		}
		if len(merged) == len(peers) {
			merged = slices.Clone(peers)
		}
		if p.isBetterSibling(merged[position], merged[sibling]) {
			merged[sibling] = merged[position]
		}
		merged = slices.Delete(merged, position, position+1)
	}
	return merged
}

func (p *Population) isBetterSibling(index, other PeerIndex) bool {
	if isReachable := p.Classify(index).IsReachable(); isReachable != p.Classify(other).IsReachable() {
		return isReachable
	}
	return p.getAbsence(index) < p.getAbsence(other)
}

// countReachableComputers returns the number of computers among the reachable ones of peers.
func (p *Population) countReachableComputers(peers []PeerIndex) int {
	reachableCount, _ := p.countStates(p.mergeSiblings(peers))
	return reachableCount
}

// mergeVolumeSiblings returns the volume with one of Holders and UndeliveredHolders for each computer. The result does not
// describe the volume's slots.
func (p *Population) mergeVolumeSiblings(volume *Volume) Volume {
	merged := *volume
	merged.Holders = p.mergeSiblings(volume.Holders)
	if len(volume.UndeliveredHolders) > 0 {
		merged.UndeliveredHolders = slices.DeleteFunc(slices.Clone(p.mergeSiblings(volume.UndeliveredHolders)), func(index PeerIndex) bool {
			computerID := p.GetComputerID(index)
			return computerID != 0 && slices.ContainsFunc(merged.Holders, func(holder PeerIndex) bool { return p.GetComputerID(holder) == computerID })
		})
	}
	return merged
}

// hasSibling reports whether a reachable holder of the set is on the peer's computer.
func (s *holderSet) hasSibling(population *Population, index PeerIndex) bool {
	return len(s.computerIDs) > 0 && slices.Contains(s.computerIDs, population.GetComputerID(index))
}
