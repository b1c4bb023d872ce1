# A start with another advertised address erased the catalog

**Found by** a model tester of the operator's tools, who restarted a coordinator with a DNS name in place of its IP address.

**Symptom.** Within milliseconds every group logged `replica removed`. With one coordinator, or the same change on three, all names and records were gone.

**Cause.** A starting replica takes the newest membership of its survey, its own included, and deletes itself if that lacks its address. Nothing recorded whose the directory was.

**Fix.** Every path that discards a replica's database now has a guard:

| Path | Guard |
| --- | --- |
| A surveyed or applied membership lacks the host | `claimDirectory` refuses replicas of another address, by the file `address` or, without it, by their memberships |
| The same, with a membership of a second bootstrap | A membership removes a replica only if it is strictly newer than the last that included it |
| A database without state is deleted at start | Pebble creates an empty database over one that lost its manifest marker, so `checkManifestMarker` refuses that |
| A failed bootstrap or restore deletes its database | `createGroup` refuses a directory that exists |
| A snapshot replaces the state | Unchanged: Raft accepts only one that is ahead of the replica. A restored group is ahead of the one that it replaces, by design. |

**Test.** `TestReplicaIsDeletedOnlyAfterItsRemoval`.

**Cost.** One new file, which earlier releases ignore. A copy of one coordinator's directory no longer starts as another. If an earlier release stopped between
applying its own removal from a group and deleting the replica, the first start names that replica, and the operator must move it away.

A second model tester upgraded a coordinator with another member's address by mistake, after which it refused its own. Earlier releases do not store the owner, so the first
start cannot tell. The error now names the file to remove (`TestReplicaIsDeletedOnlyAfterItsRemoval`).
