package policy

import (
	"cmp"
	"slices"
)

// assignComputer moves a peer to a computer, or to none if computerID is 0, and updates the factors that depend on the peer's labels.
func (p *Population) assignComputer(index PeerIndex, computerID uint64) {
	labels, peersByComputer := &p.peers[index].labels, p.labels.peersByComputer
	if previousID := labels.computerID; previousID != computerID {
		labels.computerID, p.statuses[index].hasComputerID = computerID, computerID != 0
		peersByComputer[previousID] = slices.DeleteFunc(peersByComputer[previousID], func(other PeerIndex) bool { return other == index })
		if remaining := peersByComputer[previousID]; len(remaining) > 0 {
			p.updateComputerFactors(remaining[0])
		} else {
			delete(peersByComputer, previousID)
		}
		if computerID != 0 {
			peersByComputer[computerID] = append(peersByComputer[computerID], index)
		}
	}
	p.updateComputerFactors(index)
}

// findRepresentative returns the peer whose group applies to all peers of a peer's computer: the one with the latest evidence from an outage.
func (p *Population) findRepresentative(index PeerIndex) PeerIndex {
	peers := p.labels.peersByComputer[p.peers[index].labels.computerID]
	if len(peers) == 0 {
		return index
	}
	return slices.MaxFunc(peers, func(a, b PeerIndex) int {
		first, second := &p.peers[a].labels, &p.peers[b].labels
		return cmp.Or(cmp.Compare(first.learnedNetwork.time, second.learnedNetwork.time), cmp.Compare(first.learnedZone.time, second.learnedZone.time))
	})
}

// updateComputerFactors updates the factors of a peer, and of the other peers of its computer.
func (p *Population) updateComputerFactors(index PeerIndex) {
	representative := p.findRepresentative(index)
	p.updateFactors(index, representative)
	for _, other := range p.labels.peersByComputer[p.peers[index].labels.computerID] {
		p.updateFactors(other, representative)
	}
}

func (p *Population) updateFactors(index, representative PeerIndex) {
	if factors := p.labels.getFactors(p.peers[representative].labels.group); factors != p.profiles[index].factors {
		p.removeFromTotals(index)
		p.profiles[index].factors = factors
		p.addToTotals(index)
	}
}
