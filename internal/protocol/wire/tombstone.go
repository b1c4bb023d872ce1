package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// ListDeadCopies is served by a shard's leader.
var ListDeadCopies = link.Method[ListDeadCopiesRequest, ListDeadCopiesResponse]{ID: 171, Name: "ListDeadCopies"}

// ListReplicaDeadCopies is ListDeadCopies from the local state of any confirmed replica, which may lack the latest deletes.
var ListReplicaDeadCopies = link.Method[ListDeadCopiesRequest, ListDeadCopiesResponse]{ID: 177, Name: "ListReplicaDeadCopies"}

// DeleteBoundFlag marks the epoch of a Tombstone that is a DeleteFileResponse's DeleteBound, and applies to every volume.
const DeleteBoundFlag = 1 << 31
