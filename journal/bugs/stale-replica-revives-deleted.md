# A lagging replica revives a deleted file for HEAD

**Found by** a model tester, on real processes.

**How it showed.** A coordinator was paused during a delete, and the gateway then got an empty disk. With only that coordinator running, HEAD answered 200 and a conditional GET 304.

**Cause.** A load omits the tombstones of files that no peer has any more. A replica's answer counted unless a tombstone covered it, and these requests ask no holder.

**Fix.** Without a leader, a replica's answer counts alone only if it reflects the delete count of the gateway's last lease. Otherwise, and before the first lease, the gateway searches the peers, whose deleted copies the tombstones do cover.

**Tests.** `TestStaleReplicaDoesNotReviveFileWithoutTombstone`.

**Cost.** Such a lookup asks every online peer, as it does with all coordinators down.
