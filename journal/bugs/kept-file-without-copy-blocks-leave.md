# After a restore, a file that an earlier release deleted blocks a leave

**Found by** a model tester of the operator's tools. It is open.

**Symptom.** An earlier release deleted a file after the backup, and every holder removed it. One holder left. After `restore`, `recover --ignore-expired-peers` kept the file,
and could not report its hash. Reads answered 503, `fsck` exited with 9, and another holder's `peer leave` did not end. Deleting the file needs its hash or its names.

**Cause.** Tombstones without a MAC delete a record only if every recorded holder lists one, which the departed holder never does. `checkLostFiles` then blocks the others.

**Attempts.**

1. `applyUnauthenticatedTombstones` disregarded holders in the state `HolderExpired`. That changed nothing, because a shard commits an expiry only when it needs the slot.
2. The leader counted the holders that the roster shows as expired among those with a tombstone. That deleted the record. But two peers that never held a file then deleted
   its record with forged tombstones while its six holders were expired. It answered 404, and 503 after all six had returned with their copies. That is worse than the bug, so it was not kept.

Not tried: the second attempt only with `--ignore-expired-peers` and tombstones on two recorded holders. It needs a new field of `RecoverVolumeRequest`, and two lying holders would have the same effect.

**Test.** `TestRecoverRepeatsDeleteOfEarlierReleaseWithExpiredHolder` in `internal/e2e/recovery` shows the kept file, and is expected to fail.
