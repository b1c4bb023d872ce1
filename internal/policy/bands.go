package policy

import (
	"cmp"
	"slices"
)

// bandCount bands of equal size rank the peers by their uptime. Each band's total load has a price, so the most
// stable peers do not receive more than their allowance however large their disks are.
const bandCount = 20

// assignBands ranks the peers that have been online and have not expired. Other peers keep their bands.
func (p *Population) assignBands() {
	type rankedPeer struct {
		uptime float32
		index  PeerIndex
	}
	ranking := make([]rankedPeer, 0, len(p.peers))
	for index := range PeerIndex(len(p.peers)) {
		if peer := &p.peers[index]; peer.hasBeenOnline && p.Classify(index) != StateExpired {
			ranking = append(ranking, rankedPeer{peer.forecast.uptime, index})
		}
	}
	slices.SortFunc(ranking, func(a, b rankedPeer) int {
		if a.uptime != b.uptime {
			return cmp.Compare(b.uptime, a.uptime)
		}
		return cmp.Compare(a.index, b.index)
	})
	p.bandShares = [bandCount]float32{}
	for rank, peer := range ranking {
		band := rank * bandCount / len(ranking)
		p.profiles[peer.index].band = uint8(band)
		p.peers[peer.index].bandGrowthFactor = p.getGrowthFactor(peer.index)
		p.bandShares[band] += 1 / float32(len(ranking))
	}
	p.bandRevision++
}
