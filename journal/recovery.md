# Restoring a catalog that is older than the peers' disks

## Problem

A restored catalog is wrong in one direction that destroys data: it does not know what was acknowledged after the backup. Reading the
shard leader showed four ways in which it would remove such a file: aborting an upload that was pending in the backup, treating skipped
generations as dead, dropping a holder that looks empty, and sweeping a reference whose name came later.

## When may a restored shard remove anything?

| Option | Outcome |
| --- | --- |
| Hold all removals until every peer is inventoried | Not built. Some volunteers never return, so the hold needs a timeout, after which a late peer's files are at risk. Client deletes would wait too. |
| Freeze the backup's volumes | Not built. Their slots could never be freed, so repair would stop at the copy limit. |
| **A third state for generations, *unknown*** | Chosen. It is one run in a set per volume, needs no timeout, and leaves deletes and repair running. Its cost is one inventory call before each drop in a restored volume. |

Each rule's own effect, from removing it and running the real-process tests:

| Removed | Result |
| --- | --- |
| The inventory check before a drop | 0 of 3 copies of an acknowledged file were left (`TestRestoreKeepsCopiesThatTheBackupLacks`). |
| The time-derived first Raft term and index | A coordinator restarted with a disk of the lost epoch had not reached the restored state after 20 s. |

## Numbers after the backup

A fixed gap above the backup's last generation was the first idea. It fails when one backup is restored twice, because both restores
issue the same numbers. Asking the peers fails for those that are offline. So generations (2^20 a second), placement numbers (2 a
second, which lasts until 2093) and Raft's term and index come from the time of the restore. The price is a dependence on the
operator's clock.

Wrong guess: that existing holders could keep their placement numbers. A peer may have dropped that placement after the backup, and
would refuse every write to it for ever. Restore renumbers them all.

## Whom does recovery believe?

- Decryption proves a file's ID and size, since the key depends on both. It does not prove the volume, the generation, or that the
  file was not deleted. So a file needs two peers by default, and a delete always does.
- Wrong guess: that inventories were enough to find volumes. They omit a volume with only tombstones, which is exactly a deleted large
  file, so two holders that missed the delete would have brought it back. Peers got `ListVolumes`.
- Wrong guess: that a later generation of a file may always replace an earlier one. With `--min-copies 1`, one peer could list real
  bytes under a later generation and have the honest copies removed. Replacing needs two peers too.
- Duplicates in a second volume are reported and kept. Removing them would trust that the recorded volume is the real one.

Recovery runs in the operator's process, and the leader only commits its result. The leader thus holds no long task that an election
would lose, and new holders enter without a slot, so the existing rejoin path enforces the copy limit.

## Backup

Pebble checkpoints would need access to each coordinator's disk and tie the file to Pebble's format. Scanning in pages without a held
view would mix states within a shard. The export holds one iterator and reuses the snapshot encoding, and restore reuses the snapshot's
sorted-table ingestion. Neither knows the tables, so the name tables needed no code to be included.

With 50 million records the command stayed at 34 MB, but the coordinator's peak rose from 0.58 to 2.1 GB during the backup. The likely
cause, not profiled, is that the scan fills the 512 MiB block cache, which is on the Go heap. Restore took 103 s against the backup's
53 s; it sends one chunk at a time and waits for the tables to be written.

A cut across all shards at one instant would need writes to pause. Instead all views are fixed concurrently, and `recover` checks each
name against its file's shard.

## Moving replicas

The first assignment rotated groups over the address list, so any change shifted most groups. The present one starts from the
existing voters. A property test checks that an addition moves exactly the new coordinator's share and a replacement exactly the old
one's replicas. A plain removal is balanced but not shown to be minimal.

A removed coordinator stays a learner of the root group until its shards have moved. Otherwise it could lose the directory while it
still leads a shard, and never learn that the shard should move.
