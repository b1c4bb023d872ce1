package shardleader

import (
	"context"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// forgetFormerHolder removes from a volume the ID under which a peer received it. It precedes the recording of that
// peer's verified copies, which would otherwise count twice, and be evicted in favour of their own earlier record.
//
// No bytes are removed. If the former ID is in use on another disk, its next inventory adds it again.
func (s *slotManager) forgetFormerHolder(ctx context.Context, volumeID, peerID uint64) error {
	spec := s.PeerTable.GetPeer(peerID).Spec
	formerID := spec.GetFormerPeerId()
	volume := s.getVolume(volumeID)
	holder := volume.FindPeer(formerID)
	if holder == nil {
		return nil
	}
	former := s.PeerTable.GetPeer(formerID)
	if former.IsOnline() || hasEnrolledAgain(former.Spec, spec.GetFormerInvitationTag()) {
		return nil
	}
	s.absentPeers.Store(formerID, former) // Maintenance must not rejoin the holder between the two commands.
	if err := s.changeHolder(ctx, volume, holder.Placement, catalogpb.ChangeHolder_CHANGE_EXPIRE); ignoreConflict(err) != nil {
		return err
	}
	return s.changeHolder(ctx, volume, holder.Placement, catalogpb.ChangeHolder_CHANGE_FORGET)
}

// hasEnrolledAgain reports whether a former ID last connected with another invitation than invitationTag, that of the
// certificate which its successor presents. The successor's directory is then a copy, and the former ID has its own disk.
func hasEnrolledAgain(former *wire.PeerSpec, invitationTag uint32) bool {
	return former.GetInvitationTag() != 0 && invitationTag != 0 && former.GetInvitationTag() != invitationTag
}
