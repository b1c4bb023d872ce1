# A catalog that went back in time removed data before it noticed

**Found by** three model testers, on real processes. The earlier claim that "safety needs no detection" ([rollback.md](../rollback.md)) held only for files that the catalog had forgotten entirely.

**How it showed.** After a majority of a shard's replicas started from old disks, and before anything revealed that:

- Uploads that were pending on those disks, and acknowledged since, were aborted and removed from every peer.
- The delete of one name was taken for that of the last, and the reference sweep deleted files whose new names were in other shards.
- If every server had restarted and only names were lost, nothing ever revealed it. They answered 404, and `fsck` exited with 0.
- One coordinator on a disk from before a restore, when it was the only voter, led at once. Gateways followed it back to its epoch.

**Cause.** A gateway kept a shard's position only in memory, up to a second behind its acknowledgements. A leader waited 1 s for reports before it
answered "absent", and never before a removal. Epochs had no order, and calls to a shard did not name one.

## Fix

**Witnesses.** Every call from a gateway to a shard's leader carries the gateway's epoch and its position of the shard. The leader checks both before the call has
any effect, and its response carries the new position. The gateway writes that to its `positions` file before it acknowledges a change, and syncs it right afterwards.

The gateways' disks can be as old as the coordinators', as after a snapshot of every server. So each second in which its position changed, a leader also stores it on eight peers, with a MAC. A peer can
withhold a position or repeat an old one, but cannot invent one. Every term reads those of up to 32 peers.

**Confirmation.** A term's history is confirmed by any one of these:

| Witnesses | Why they suffice |
| --- | --- |
| A majority of the voters, whose processes kept running since they had a confirmed history | Every commit since is on one of them. This is an ordinary election, which needs no gateway. Replicas that `init` or `restore` created in this process count. |
| Every registered gateway | Each acknowledged change is in the position of the gateway that acknowledged it. |
| Half of the gateways, and 30 s more ([with or without a position](dead-gateway-blocks-confirmation.md)) | Every gateway in contact learns each position within a second. A dead one must not block for good. |

If no reporting gateway has kept running, the last two also need half of the eight peers, or one of the 32 and 30 s more.
A report that shows a rollback counts only once that is on record, so the rules for a recorded rollback apply from then on.

**The guard.** A leader changes the catalog only through its `Group`, and peers' disks only through its `Network`. `removalguard.go` wraps both. Volumes of the current term
have no lost history, and are exempt.

| Path | Passes the guard as |
| --- | --- |
| Timeout of an upload | `AbortUpload` |
| Delete by hash; delete of a name | `RemoveReference` |
| Overwrite, move, replaced or discarded part: the release of the old reference | `SettleReferences` with `removed` |
| Sweep: "no name has this reference", and then the removal | `AbortReferences` in the name's shard, `SettleReferences` in the file's |
| Expiry or abort of a multipart upload | `KIND_ABORT_UPLOAD` |
| Trimming of an excess; eviction for an upload or a repair | `EvictCopies` |
| Release by a leaving peer; drop of an empty holder | `CHANGE_BEGIN_DROP` |
| Purge of records | `PurgeRecords` |
| `recover`: tombstones and merges | `RecoverVolume` |
| Orders that the old disk has on record; dead copies in an inventory | the peer's methods `Remove` and `DropVolume` |
| An absent hash, name, bucket or multipart upload; `fsck` | the same confirmation, before the answer |

Not guarded: the expiry, fencing and forgetting of a holder remove no copy, and a client's own delete or overwrite of a name only queues the release above.
Recording a rollback cancels the tasks that were about to send an earlier order.

**Epochs.** A restore gives its directory a time above that of the backup's epoch and of every gateway that answers. A gateway never returns to an earlier epoch, and a replica
refuses a gateway of another one. An epoch that an earlier release restored takes its time from the root group's Raft term, which a restore starts at the Unix time.

**Clocks.** A position also has the shard's bases for generations and placement numbers. A shard whose base is below a witness's records a rollback and continues above it, so a clock
that was ahead in the lost history, or behind at a restore, reuses no number. The term tag's chance of collision, 2^-24, remains.

## Rejected

| Option | Reason |
| --- | --- |
| Wait for every gateway after every election, as an earlier attempt did | One dead gateway kept deleted files for good, and a restarted gateway knew nothing. |
| A leader that kept running confirms itself | It may have lagged, and be elected by two voters on old disks. |
| A list of replaced epochs | A restore without a backup does not know them, and two epochs could each list the other. |
| Positions only on gateways | It was the first version, and passed every reproduction. A snapshot of all servers defeats it. |

## Tests

`TestRemovalsWaitForConfirmation`, `TestOrdersOnRecordWaitForConfirmation` and `TestSufficientWitnesses` in `internal/shardleader`; `TestRollbackSkipsNumbersOfClockThatWasAhead` in
`internal/catalog`; `TestRestartedGatewayRevealsLostName`, `TestPeersRevealOldDisksOfEveryServer`, `TestOnlyWitnessOfLostNameIsAwaited` and `TestDiskFromBeforeRestoreIsRefused` in `internal/e2e/rollback`.
`TestElectionAwaitsNoGateway` there guards the availability. `TestEpochOfEarlierReleaseGetsItsRestoreTime` is in `internal/coordinator`.

## Costs and limits

- After a majority of the coordinators restarts while a gateway is down, absent names and hashes, deletes by hash and `fsck` get 503 for 30 s, and a deleted name's file stays until the
  next sweep. With more than half down, that lasts until they return or are removed. Reads of existing files and uploads continue.
- An acknowledgement waits for one unsynced write of 64 bytes. A gateway whose disk stalls for 1 s, or fails, acknowledges without it.
- After a restart of every server, the same requests also wait for peers to connect.
- Eight peers for each shard get an unsynced write of about 60 bytes in each second with a change.
- A rollback goes unnoticed while no witness that knows of it answers: every gateway that saw the lost history has an old or empty disk, or stays away for more than those 30 s, and the peers that
  have a lost position are away too, or the lost history was shorter than their interval of 1 s.
