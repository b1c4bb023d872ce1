package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// ListDeadCopies is served by a shard's leader.
var ListDeadCopies = link.Method[ListDeadCopiesRequest, ListDeadCopiesResponse]{ID: 171, Name: "ListDeadCopies"}

// DeleteBoundFlag marks the epoch of a Tombstone that is a DeleteFileResponse's DeleteBound, and applies to every volume.
const DeleteBoundFlag = 1 << 31
