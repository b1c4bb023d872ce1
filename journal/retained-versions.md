# Retained versions

**Problem.** One `rm -r` or one bad sync destroyed an album for good. Two known issues lost data the same way: a request without an idempotency key that is
repeated, and one that a proxy delivers late. A gateway cannot tell those from new requests, so they cannot be refused. They can be made recoverable.

[The manual](../docs/deleting.md) has the result. The rejected options below were reasoned about, not built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where a version lives | In its name's shard, with the reference that it had as an object | A hidden file state would revive generations of which gateways have tombstones. A trash on peers would break the copy limit. |
| Undelete | A copy with a new reference, on condition that the version is still retained | Moving the record back needs one command, not two. But references identify versions in the guards against late requests, so a held delete would match again. And a delete under a shorter retention would then end the version early. |
| Where the retention is set | The directory, which needs the cluster key | Bucket settings are authoritative only in shard 0, and end with their bucket, so any writer could reset them by deleting the bucket. |
| A changed retention | Applies to later deletes | Applied to existing versions, `30s` mistyped for `30d` would be a purge of everything. |
| Expiry | A replicated sum of the leaders' monotonic time | With dates, one wrong clock ends every version. Increments in the log would count twice if repeated, so commands carry absolute readings. |
| Recording that clock while idle | When half of the leader's time, or an hour, is unrecorded | A fixed hour would never pass if leaders changed more often. |
| Releasing expired references | The leader calls one gateway for each batch | Polling costs gateways times shards. The periodic sweep remains as the fallback. |
| Deleted keys | A table of their own | Filtering the versions makes a page's cost unbounded, and would list a key that was overwritten and then moved away. |
| `undelete -r` without a time | Only deleted keys | The latest version of an overwritten key changes with each undelete, so a rerun would undo the first run. It would also revert every deliberate edit of 30 days. |
| Keys created after `--as-of` | They stay | An absent version can also be an expired or purged one, so deleting them would be a guess. |

## Routes around the purge permission

A move does not retain its source. So a move into a bucket without retention, and a delete there, would have destroyed any object. A move to a shorter retention therefore retains its source.
A delete by hash purges before it deletes, so it needed the delete's guards a second time: without them, a repeated or held request would purge later versions.
It first counts the versions, and purges only if they are all of the file's references.

## Measurements

One run each, on four cores of a shared 32-vCPU virtual machine. The cluster was real processes on loopback: one coordinator with four shards, one gateway and four peers.
Its keys referred to 10,000 files of 100 bytes.

| Command | Keys | Time | Peak memory of the command |
| --- | --- | --- | --- |
| `rm -r` | 10,000; 100,000 | 2.4 s; 34 s | 39 MiB; 108 MiB |
| `undelete -r` | 10,000; 95,284 | 3.0 s; 32 s | 34 MiB; 34 MiB |
| `rm -r --purge` | 10,000 | 4.9 s | 35 MiB |

The larger undelete followed the restore of a backup and a run that was killed after 2 s. All 100,000 keys were listed afterwards.

`BenchmarkExpireVersions` runs the state machine alone, on an in-memory disk. It took 28, 42 and 51 µs for each version, with 20,000, 200,000 and 2 million of them.

The tests cannot move the wall clock of a real process. They move the policy clock by a year, and give the state machine dates that jump by decades. Once, a coordinator was built with a
`time.Now` that jumps 90 days ahead while it runs. Versions of 30 days stayed, and one of 12 s expired after 12.2 s. That cluster had been created by b2fc85d.
