package shardleader

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// peerGetter returns a peer's row in one view of the peer table.
type peerGetter func(peerID uint64) *peertable.Peer

// getAssessedPeer returns the last row that maintenance has taken in.
func (x *stateIndex) getAssessedPeer(peerID uint64) *peertable.Peer { return x.peers[peerID].Peer }

// getCurrentPeer returns a copy of the peer table's current row.
func (a *shardAccess) getCurrentPeer(peerID uint64) *peertable.Peer {
	return new(a.PeerTable.GetPeer(peerID))
}

// computerCounter builds a coverage in which the peers of one computer are one holder. Every rule that waits or removes
// counts in this way, because those peers fail together. Only the copy limit counts peers.
type computerCounter struct {
	separate coverage
	shared   []computerCopies
}

type computerCopies struct {
	computerID uint64
	files      seqset.Set
}

// add counts a peer's copies of the given live files.
func (c *computerCounter) add(peer *peertable.Peer, copies seqset.Set) {
	if peer.ComputerID == 0 {
		c.separate.add(copies)
	} else if index := slices.IndexFunc(c.shared, func(other computerCopies) bool { return other.computerID == peer.ComputerID }); index >= 0 {
		c.shared[index].files = c.shared[index].files.Union(copies)
	} else {
		c.shared = append(c.shared, computerCopies{peer.ComputerID, copies})
	}
}

// finish returns the coverage. The counter must not be used afterwards.
func (c *computerCounter) finish() coverage {
	for _, computer := range c.shared {
		c.separate.add(computer.files)
	}
	return c.separate
}

// countComputers counts the computers that have a copy on a holder whose class includes required.
func countComputers(volume *catalog.Volume, getPeer peerGetter, required holderClass) coverage {
	return computeComputerCoverage(volume, getPeer, required, volume.ListCopies)
}

// computeComputerCoverage is countComputers for the generations that listCopies returns.
func computeComputerCoverage(volume *catalog.Volume, getPeer peerGetter, required holderClass, listCopies func(*catalog.Holder) seqset.Set) coverage {
	counter := computerCounter{separate: coverage{live: volume.Live}}
	for index := range volume.Holders {
		holder := &volume.Holders[index]
		if peer := getPeer(holder.PeerID); classifyHolder(holder, peer).includes(required) {
			counter.add(peer, listCopies(holder))
		}
	}
	return counter.finish()
}

// countSlotComputers returns the number of computers among the peers of slots.
func countSlotComputers(slots []fileSlot) (count int) {
	for index, slot := range slots {
		computerID := slot.peer.ComputerID
		if computerID == 0 || !slices.ContainsFunc(slots[:index], func(other fileSlot) bool { return other.peer.ComputerID == computerID }) {
			count++
		}
	}
	return count
}
