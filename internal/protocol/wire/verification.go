package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// Methods of the job of fsck --verify. The leader of shard 0 serves the first, and calls the others on each shard's leader.
var (
	ControlVerification     = link.Method[ControlVerificationRequest, ControlVerificationResponse]{ID: 670, Name: "ControlVerification"}
	GetVerificationProgress = link.Method[VerificationProgressRequest, VerificationProgress]{ID: 671, Name: "GetVerificationProgress"}
	VerifyPeerCopies        = link.Method[VerifyPeerCopiesRequest, VerifyPeerCopiesResponse]{ID: 672, Name: "VerifyPeerCopies"}
)

// IsRunning reports whether shard 0's job exists and has not ended.
func (j *VerificationJob) IsRunning() bool { return j != nil && j.EndedMs == 0 }

// FindHolder returns the record of a peer, or nil.
func (v *VolumeVerification) FindHolder(peerID uint64) *HolderVerification {
	for _, holder := range v.GetHolders() {
		if holder.PeerId == peerID {
			return holder
		}
	}
	return nil
}
