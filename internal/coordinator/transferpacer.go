package coordinator

import (
	"slices"
	"time"
)

// transferIntervalPerPeer spaces the optional transfers of one coordinator's leaderships, because each new leader takes an inventory
// of every peer through the gateways. It is a second at 20,000 peers.
const transferIntervalPerPeer = 50 * time.Microsecond

// transferPacer permits one group at a time to return to its preferred leader.
type transferPacer struct {
	groupID   uint32
	expiresAt time.Time
}

// selectGroups returns those of groupIDs, which is sorted, that may be transferred now. The groups take turns, so one whose
// preferred leader lags blocks no other. An interval below membershipInterval limits nothing.
func (p *transferPacer) selectGroups(groupIDs []uint32, now time.Time, countPeers func() int64) []uint32 {
	if len(groupIDs) > 0 && !now.Before(p.expiresAt) {
		interval := time.Duration(countPeers()) * transferIntervalPerPeer
		if interval < membershipInterval {
			return groupIDs
		}
		index, _ := slices.BinarySearch(groupIDs, p.groupID+1)
		p.groupID, p.expiresAt = groupIDs[index%len(groupIDs)], now.Add(interval)
	}
	if slices.Contains(groupIDs, p.groupID) {
		return []uint32{p.groupID}
	}
	return nil
}
