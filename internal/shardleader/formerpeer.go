package shardleader

import (
	"context"

	"github.com/selwyn-commons/holdfast/internal/catalog/catalogpb"
)

// forgetFormerHolder removes from a volume the ID under which a peer received it. It precedes the recording of that
// peer's verified copies, which would otherwise count twice, and be evicted in favour of their own earlier record.
//
// No bytes are removed. If the former ID is in use on another disk, its next inventory adds it again.
func (l *Leader) forgetFormerHolder(ctx context.Context, volumeID, peerID uint64) error {
	formerID := l.Roster.GetPeer(peerID).Spec.GetFormerPeerId()
	volume := l.getVolume(volumeID)
	holder := volume.FindPeer(formerID)
	if holder == nil {
		return nil
	}
	former := l.Roster.GetPeer(formerID)
	if former.IsOnline() {
		return nil
	}
	l.absentPeers.Store(formerID, former) // Maintenance must not rejoin the holder between the two commands.
	if err := l.changeHolder(ctx, volume, holder.Placement, catalogpb.ChangeHolder_CHANGE_EXPIRE); ignoreConflict(err) != nil {
		return err
	}
	return l.changeHolder(ctx, volume, holder.Placement, catalogpb.ChangeHolder_CHANGE_FORGET)
}
