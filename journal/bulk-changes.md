# Changes of many names

**Problem.** `rm -r` and `mv -r` held 1.1 kB for each name, and sent two requests for each: one to learn the version that it replaces, and one to replace it. With 64 in flight over 16 shards,
almost every read and commit had a Raft round of its own. A move cost 7 ms of the coordinators' CPU time.

| Option | Verdict |
| --- | --- |
| A job in the gateway that takes a prefix | It outlives its client, so it could delete a later upload. Progress and each name's error need a protocol of their own. |
| A catalog command for a prefix | Names are spread by hash, a move spans three shards, and every rule of fences and retries would exist twice. |
| A request with many changes, each run by the code of its single request | Chosen. The reads of one shard already share a call, and its proposals a Raft entry, once enough of them are concurrent. |

Each change has its own idempotency key, derived from the request's and from its names, and its own `replaces`. So a client repeats any subset, at any gateway.
JSON replaces invalid UTF-8 and unpaired surrogates by U+FFFD, which would address another key, so both are refused.

Streaming lost two properties of the full listing. A confirmed `rm -r` must delete only what it counted, so it writes the keys to a temporary file. A move into its own source must be refused before the first change,
and only three keys can show that. Look-alike names need the full sets only if the two prefixes mix normalizations, which one pass decides in constant memory.

## Measurements

`tools/measure-names.py`, alternately, three runs each: 20,000 names, 3 coordinators, 2 gateways and 16 shards on 8 idle cores, with tmpfs. CPU is the median of gateways and coordinators together, for each name.

| | `7a9061de` | Bulk requests, `a07e34b3` |
| --- | --- | --- |
| `mv -r` | 747 to 795 names/s; 9.4 ms | 3,279 to 3,368; 2.3 ms |
| `rm -r` | 1,740 to 2,029; 3.7 ms | 6,158 to 6,514; 1.2 ms |
| `undelete -r` | 1,768 to 1,781; 4.1 ms | 6,105 to 6,529; 1.2 ms |
| `rclone delete` of 5,000, over MinIO's time in the same run | 2.4 to 2.6 | 2.6 to 3.0 |
| The same with one coordinator, on 3 cores and a disk | 1.8 to 2.0 | 1.5 to 1.9 |

The target was six times 880 and 490 names/s, which were measured on a busy machine. Against the old code on this one, the gain is 3.4 to 4.3 times.
On a generated catalog, `rm -r` of a million names took 53 MiB in the command, and a gateway's peak rose from 168 to 405 MB.

Three later changes were not timed separately:

- **Wrong guess:** the first of a change's two requests only reads. Its refusal also committed a cancellation, 4% of the coordinators' time in `rm -r`, and a Raft round for each single delete by the Go client. A change that was never sent now has none.
- A fence cost a round of heartbeats, half of a single delete's rounds. It is safe without one, but a shard that has lost its quorum would then take changes that apply after the outage. So one confirmation serves for 250 ms.
- The commands of one batch read the same few records. They now share those reads.

With all three, on a busy machine (load average 55 to 100), `rclone delete` with 3 coordinators took 1.9, 4.9 and 2.2 times MinIO's time. The coordinators used 4.4 to 6.0 ms for each key, against 5.7 to 6.6 ms with `7a9061de`.
That is too noisy to show the target of 2. rclone has 8 requests in flight, so over 16 shards each has a Raft round of its own.

A delete through rclone makes one commit, not several: with retention it removes no reference.

**Roofline.** All eight cores are busy. Half of the coordinators' time is the state machine on three replicas, and over half of that is searches of Pebble's memtables, mostly for request keys and recent changes that do not exist.
Memtables have no Bloom filter. One call for many commands would save at most the 10% of the coordinators' time and the 13% of the gateways' that the calls take; it was not built.

## Results at a07e34b3

`tools/measure-names.py` times changes of many names, and checks each by a listing. These are ranges of three runs of real processes on an idle AMD EPYC virtual machine, at `a07e34b3`, with files of 16 KiB.

| Case | Cluster and client | Result |
| --- | --- | --- |
| `mv -r` of 20,000 names | 8 cores, tmpfs; 3 coordinators, 2 gateways, 16 shards | 3,280 to 3,370 names/s |
| `rm -r` | The same | 6,160 to 6,510 names/s |
| `undelete -r` | The same | 6,100 to 6,530 names/s |
| `rclone delete` of 5,000 files | The same | 2.6 to 3.0 times the time of one MinIO process |
| `rclone delete` | 3 cores, disk; 1 coordinator, 1 gateway, 4 shards | 1.5 to 1.9 times MinIO's time |

The commands take about 50 MiB, also for a million names. They need more for each name that fails, for `--dry-run --json`, and for accented names if a copy or move meets both Unicode normalizations. `put` and `get` keep all their names in memory.

## Uploads and downloads of directories

`put` and `get` held every name, and `put` listed its whole destination.

| Option | Verdict |
| --- | --- |
| Stream the walk, and ask for each key | A further request for each file, no totals for the progress, and look-alike names need the other keys. |
| Merge a sorted walk with the listing | One flat directory must still be sorted in memory, and a respelled key is out of order. |
| Keep the same tables in Pebble, in memory up to 8 MiB and then in `TMPDIR` | Chosen. The rules did not change. Downloads are ordered by their folded path, so the names that one filesystem would merge are adjacent. |

Pebble repeats a failed flush forever, so a table checks the free space itself. `put` now skips the pages of its destination that have none of its keys, unless a name has accents.

| Peak memory and time, one run on a busy machine | 250,000 names | 1,000,000 names |
| --- | --- | --- |
| `get`, `b350de86` | 383 MB, 8.1 s | 1,325 MB, 22 s |
| `get`, with the tables | 58 MB, 8.6 s | 56 MB, 32 s |
| `put --dry-run`, `b350de86` | 244 MB, 4.7 s | 875 MB, 15 s |
| `put --dry-run`, with the tables | 60 MB, 6.1 s | 60 MB, 22 s |

The files were empty and the gateway was a mock, so these times are the client's alone: the tables cost up to 10 µs a name.

`fsck --report` scanned each shard by itself, so a position would have been one key for each shard, in a state file. It now merges the shards in rounds, so the last row of the partial report is the position.
With 24,000 names in four shards, a run that was killed after 1,977 rows and continued had the same names as a whole one.

## The memory of bulk requests

A request reserved its declared length before its body arrived, and others waited. Four slow bodies of a write-only token stopped every `rm -r` at a gateway, as a model tester found.
Bytes are now charged as they arrive, and a request that does not fit gets 503. One credential gets half of the budget, because it could otherwise send most of each body and delay the rest.
