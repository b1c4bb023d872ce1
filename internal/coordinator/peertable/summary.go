package peertable

import (
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Summary has totals over the table's rows, which every shard's status reports.
type Summary struct {
	OnlineUplinks wire.UplinkSum
	// OutdatedPeers has the outdated peers that have not expired.
	OutdatedPeers map[policy.PeerIndex]struct{}
}

// storeRow replaces the row of peer.Index, and returns the copy that subscribers share.
func (t *Table) storeRow(peer Peer) *Peer {
	summary, previous := &t.Summary, &t.Peers[peer.Index]
	if previous.IsOnline() {
		summary.OnlineUplinks.RemovePeer(previous.Spec.GetKnownUplink())
	}
	if peer.IsOnline() {
		summary.OnlineUplinks.AddPeer(peer.Spec.GetKnownUplink())
	}
	if delete(summary.OutdatedPeers, peer.Index); peer.IsOutdated() && peer.State != policy.StateExpired {
		if summary.OutdatedPeers == nil {
			summary.OutdatedPeers = map[policy.PeerIndex]struct{}{}
		}
		summary.OutdatedPeers[peer.Index] = struct{}{}
	}
	t.Peers[peer.Index], t.sharedRows[peer.Index] = peer, &peer
	return &peer
}
