package shardleader

// A holder with a read-only disk proves its copy and cannot store the mark, so uploads must find another one.

import (
	"errors"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// recordMarkResults notes which of a volume's online holders have made an acknowledgement fail.
func (l *Leader) recordMarkResults(volumeID uint64, storedPeerIDs []uint64, isEnough bool) {
	for _, peerID := range storedPeerIDs {
		l.markFailures.Delete(peerID)
	}
	if isEnough {
		return
	}
	for _, holder := range l.getVolume(volumeID).Holders {
		if !slices.Contains(storedPeerIDs, holder.PeerID) && l.getClass(&holder).includes(classOnline) {
			l.markFailures.Store(holder.PeerID, l.isAcceptingWrites(holder.PeerID))
		}
	}
}

func (l *Leader) isAcceptingWrites(peerID uint64) bool {
	peer := l.Roster.GetPeer(peerID)
	return peer.IsOnline() && peer.Accepting
}

// listUnmarkablePeers returns the holders that have made an acknowledgement fail, and still lack a generation's mark.
// It omits one that accepted no writes then, and does now.
func (l *Leader) listUnmarkablePeers(volume *catalog.Volume, generation uint64) (peerIDs []uint64) {
	for index := range volume.Holders {
		if holder := &volume.Holders[index]; holder.Unmarked.Contains(generation) {
			if wasAccepting, hasFailed := l.markFailures.Load(holder.PeerID); hasFailed && (wasAccepting.(bool) || !l.isAcceptingWrites(holder.PeerID)) {
				peerIDs = append(peerIDs, holder.PeerID)
			}
		}
	}
	return peerIDs
}

// classifyMarkError turns errTooFewMarks into link.CodeAborted if a holder that caused it accepts no writes. That will
// probably last, so the gateway starts its upload again, with other targets.
func (l *Leader) classifyMarkError(err error, volumeID, generation uint64) error {
	if !errors.Is(err, errTooFewMarks) {
		return err
	}
	for _, peerID := range l.listUnmarkablePeers(l.getVolume(volumeID), generation) {
		if peer := l.Roster.GetPeer(peerID); peer.IsOnline() && !peer.Accepting {
			return link.Errorf(link.CodeAborted, "%v; peer %016x accepts no writes", err, peerID)
		}
	}
	return err
}
