# Names

Measurements are from a 32-vCPU AMD EPYC virtual machine whose load average was 70 to 100 from other jobs, so rates vary by
a factor of two between runs. CPU time per request is steadier. Options without numbers were rejected on paper.

## Where a name lives

A name is in the shard given by the hash of its bucket and key. Sharding by bucket would make a listing one scan, but the archive
may well be one bucket, and then one leader would take every request. Ranges of keys need splitting, which a fixed shard count lacks.

The price is that a page merges all shards. Each is asked for a quarter more than its share, and the merge stops at the smallest
last key among truncated answers. A common prefix costs one seek. With a million keys in 4 shards, a page of 1,000 took 30 ms at
the median, the SDK's parsing included, the first 25 ms and the last 46 ms. The 1,000 common prefixes took 41 ms.

## Buckets

A put must not commit into a deleted bucket, and must not ask a second group. So every shard has a versioned copy of each bucket
and checks it in the put's own command. Shard 0 issues the versions. A deletion deactivates every copy, which a shard refuses if it
has a name, and then swaps shard 0's version for a deleted one. A put that finds its copy inactive asks shard 0, and cancels a
deletion in progress by issuing the next version. No step needs a lock or a timeout, and the next put repairs an abandoned deletion.

## References and the sweep

The first plan had one abort record for each leaked reference. It missed a case: calls are retried and hedged, so a duplicate of a
put can arrive after that put's name was overwritten and its file deleted. It would then restore a name without a file. The same
holds for a conditional put that was refused. So the shard records each change's outcome under the reference.

Those records must expire. A reference therefore starts with its creation time, and the abort is one number for the shard: changes
older than it are refused, and their outcomes are dropped with one range deletion. Clocks decide only when a change is refused.

A file's shard lists new references by time, and the sweep checks each once, in batches, after an hour. Scanning all references
would cost 200 million checks each round; confirming each at once would add a commit to every put. A name's shard lists released
references in the command that removes the name, so a crash cannot lose one.

## Reads

A GET is one linearizable read of the name, then a read by hash. Reads that wait for the same shard share a call.
Cached 16 KiB GETs, 64 connections, 8 server cores, four alternating runs:

| Calls in flight per shard | GETs/s, thousands | Gateway and coordinator CPU, µs per GET |
| --- | --- | --- |
| 64, one key each | 20, 38, 37, 41 | 166, 142, 152, 137 |
| 8, batched (chosen) | 29, 41, 37, 49 | 143, 132, 145, 112 |
| 2, batched | 21, 35, 43, 52 | 152, 127, 122, 103 |

The guess was that 2 would be clearly best. It uses the least CPU, but in three earlier pairs under heavier load it served 16, 26
and 16 thousand against 25, 27 and 21 without batching, presumably because requests queue behind a descheduled leader.

The native API served 89,000 GETs/s where S3 served 31,000 to 32,000. In the gateway's profile, signatures take 7% and system calls
25%. Those reads now use the batcher of file lookups, with one call in flight per shard.

### Caching names

The round trip was half of a cached S3 read. Caching had been rejected because every write would wait for every gateway. Three things remove
most of that cost: only objects that exist are cached, so a new name waits for nobody; the lease is short; and a gateway takes none until it reads a name.

| Option | Outcome |
| --- | --- |
| Invalidate after the commit and before the acknowledgement, as deletes of files do | Not linearizable: one gateway can read the new object, and then another its cached old one. |
| The 4 s lease of deletes | An overwrite would stall for 4.4 s after a failover. That lease is long so that reads survive one, which reads of names do not promise. |
| A lease per name without invalidation | Overwriting a name that was just read would always wait for the lease. |
| **Revoke before the commit, under a lease of 0.6 s** | An overwrite or delete costs one round trip to the gateways, and at most 0.66 s after a failover or a gateway's failure. |

Why it is linearizable:

1. A read takes the leader's cursor before it reads, and gets none while its key is being changed. So a change that replaces its value begins later.
2. That change finds the key present and revokes it, or finds it absent. In the second case the value's creator ran concurrently and revoked it.
   Either revocation is after the cursor, and precedes the change's commit.
3. The leader waits until each gateway has applied the revocation or its lease has ended. A lease is renewed only together with all revocations.
4. A gateway stores no value whose cursor is older than one that it has applied, and looks at the entry again after it has checked the lease.
5. A change is proposed only in the term that revoked for it. A new leader waits out its predecessor's leases before it completes a revocation.
   An import of history replaces the leader without an election, so the replacement starts only after every proposed change is decided.

CPU µs per 16 KiB GET on 2 server cores, as median and quartiles of 20 alternating slices (the [method](http-server.md#method)):

| Variant | Cached: gateway | Coordinator | Uncached: gateway | Coordinator |
| --- | --- | --- | --- | --- |
| Commit ddcd745 | 68 (60–90) | 17 (16–25) | 156 (137–173) | 35 (33–41) |
| With the [read loop](http-server.md), and other work on uncached reads | 63 (52–70) | 18 (15–22) | 134 (108–149) | 29 (24–33) |
| With the cache, or the new batcher when caches are off | 37 (32–40) | 0.7 | 118 (106–136) | 22 (20–26) |
| The same build's HTTP API | 25 (23–30) | 0.5 | 90 (80–101) | 5 (4–6) |

Verifying a signature then went from 3.9–5.2 µs and 1,384 bytes of garbage to 3.0–3.6 µs and 376.

With caches off, a read by name still costs 40 to 80 µs more than one by hash, because a batch holds few names. The ways to enlarge it were dropped:

| Idea | CPU µs per read, all processes, in 70 slices |
| --- | --- |
| One batch per shard (chosen) | 184 (168–203) |
| One batch for all of a coordinator's shards, falling back to the former (commit e2fd7b1) | 181 (156–196) |
| That, held for up to 2 ms while reads are fetching | 174 (151–185) |
| That without the hold, and without a read index, as a bound on trusting the lease instead | 164 (152–180) |

Putting every name in one shard had promised 10% for the second row, which was the wrong guess: each shard still needs its own goroutine and turn of the Raft loop.
Holding a single shard's batches gained nothing (289 and 299 against 286, on a slower machine). Trusting the lease would also save a round of heartbeats where a
shard has three replicas, which was not measured. It needs a second lookup path, and helps only the first read of a name when caches are on.

### Against SeaweedFS and MinIO

Two runs of `holdfast-lab throughput --workloads get-small --small-files 640 --duration 2s` on 2 server cores, in reads/s:

| Holdfast S3 | Rival | Ratio | Target |
| --- | --- | --- | --- |
| Cached: 29,230 and 29,560 | SeaweedFS's volume servers: 10,410 and 10,000 | 2.8 and 3.0 | 2 |
| Uncached: 3,760 and 5,420 | MinIO: 3,210 and 4,010 | 1.2 and 1.4 | 3, missed |

## Writes

A PUT adds one commit to an upload: 1,120 and 1,240 per second against 1,330 and 1,300 by hash. The peers take about two thirds of its
CPU time, for 8 copies. The goal of a multiple of 2,300 PUTs/s was missed: the best run reached 1,700.

A new name now shares a batch and a Raft entry with [uploads](uploads.md). In one run at `--target 3` on 3 cores, S3 served 1,253 PUTs/s and the HTTP API 1,350.
The difference was 111 µs in the gateway, of which MD5 is 26, and 131 in the coordinator, of which the cache's check for an existing key is about 13.
With one gateway, overwrites ran at 207/s with revocations and 218/s without, within quartiles of 162 to 252; releasing the old file dominates them.

## Multipart uploads

Parts on the receiving gateway's disk would be written to peers once, but would be lost with that gateway, and the completion
would have to collect them from the others. A manifest of parts would need no completion, but the object would not be one file with
one SHA-256. Parts are therefore ordinary files, joined at completion, which writes the bytes twice: 2 GiB took 57 s in all.

A copied part is a range of the source's file. Its true MD5 would need a read of the range from home uplinks, so its ETag is derived
from the hash and the range. Renaming the 2 GiB object with the aws CLI then took 2.2 s.

## Tests

A stress test of reads during overwrites still passed with the read's retry removed: the old file outlives the lookup almost
always. It was replaced by a test that overwrites the name between the lookup and the read.

The cache's test runs real stores and a real leader on a fake clock, with delays, partitions and failovers, and checks the history with Porcupine. Of nine
bugs planted one at a time, the tests in package shardleader caught eight. The ninth, caching an answer from another term, got a test of its own.
