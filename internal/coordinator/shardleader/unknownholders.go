package shardleader

import (
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/policy"
)

// maxUnknownHolderAbsence is the policy time for which a peer may have been seen offline before it became unknown. A
// gateway that stops closes its peers' links first.
const maxUnknownHolderAbsence = time.Minute

// selectUnknownHolders returns up to count peers that cannot be observed, and were online until then. They complete a
// volume that is opened while the peers reconnect after an outage. They get no slot, and get its files later.
func (p *placer) selectUnknownHolders(table *peertable.Table, count int) (selectedIDs []uint64) {
	if count <= 0 {
		return nil
	}
	var peerIDs []uint64
	for index := range table.Peers {
		peer := &table.Peers[index]
		if _, hasBeenOnline := table.Population.GetChangeTime(peer.Index); hasBeenOnline && peer.State == policy.StateUnknown &&
			!peer.Releasing && !peer.IsOutdated() && table.Population.GetAbsence(peer.Index) < maxUnknownHolderAbsence {
			peerIDs = append(peerIDs, peer.ID)
		}
	}
	for _, index := range p.random.Perm(len(peerIDs))[:min(count, len(peerIDs))] {
		selectedIDs = append(selectedIDs, peerIDs[index])
	}
	return selectedIDs
}
