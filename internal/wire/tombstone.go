package wire

import "github.com/selwyn-commons/holdfast/internal/link"

// ListDeadCopies is served by a shard's leader.
var ListDeadCopies = link.Method[ListDeadCopiesRequest, ListDeadCopiesResponse]{ID: 171, Name: "ListDeadCopies"}

// DeleteBoundFlag marks the epoch of a Tombstone whose volume ID and generation are a DeleteFileResponse's DeleteBound.
const DeleteBoundFlag = 1 << 31

// IsVolumeBeforeBound reports whether a volume was created before the term of a delete. boundVolumeID has that term's
// tag, and the shard's next volume counter at the delete.
func IsVolumeBeforeBound(volumeID, boundVolumeID uint64) bool {
	return GetVolumeTag(volumeID) != GetVolumeTag(boundVolumeID) && volumeID&MaxVolumeCounter < boundVolumeID&MaxVolumeCounter
}
