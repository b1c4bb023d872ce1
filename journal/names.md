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
25%. Caching names under leases would remove the round trip, but every overwrite would then wait for every gateway.

A PUT adds one commit to an upload: 1,120 and 1,240 per second against 1,330 and 1,300 by hash. The peers take about two thirds of its
CPU time, for 8 copies. The goal of a multiple of 2,300 PUTs/s was missed: the best run reached 1,700.

## Multipart uploads

Parts on the receiving gateway's disk would be written to peers once, but would be lost with that gateway, and the completion
would have to collect them from the others. A manifest of parts would need no completion, but the object would not be one file with
one SHA-256. Parts are therefore ordinary files, joined at completion, which writes the bytes twice: 2 GiB took 57 s in all.

A copied part is a range of the source's file. Its true MD5 would need a read of the range from home uplinks, so its ETag is derived
from the hash and the range. Renaming the 2 GiB object with the aws CLI then took 2.2 s.

## Tests

A stress test of reads during overwrites still passed with the read's retry removed: the old file outlives the lookup almost
always. It was replaced by a test that overwrites the name between the lookup and the read.
