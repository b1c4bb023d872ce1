# A catalog of 200 million named files

**Problem.** The largest catalog so far had 200 million records without names. With names, a study at 564,138 files found a block cache that
memory tables used up, and `fsck --names` and `recover` at 23,000 names/s, which is 2.4 hours for the archive. The targets were `restore` in 30 minutes,
`fsck --names` in 10, and on a shard of 12 million files 80% of an empty shard's upload rate, with a failover within 2 s.

The final figures are [below](#commands-and-final-results). Unless a figure here says otherwise, it is from 20 cores that other jobs shared, at a load average of 50 to 300, so compare CPU seconds.

## Generating names

A name's shard is a hash of its key, and a file's shard an HMAC of its hash, so the earlier trick of computing ascending file IDs from an index cannot give records that `find --sha256` or a takedown would find.
The generator now derives real IDs, keeps them in a table of 36 bytes a file, and sorts 8-byte prefixes. A test applies real commands to a small shard and compares every lasting record with the generated ones.

A named file has 648 bytes of records in a shard of 12 million, and 444 in compressed tables. The change feed keeps a million entries a shard, which adds about 120 and 75 bytes for each of those. The study's 422 preceded the index of names by file, versions and the feed.

## The block cache

Pebble charges each database's memory tables to the shared cache, and the cache was a constant 512 MiB.

| Option | Result |
| --- | --- |
| A larger constant | Not built: 85 replicas reserve 2.7 GB, which is too much for a trial and leaves nothing again at 170. |
| A cache for each replica | Not built: the busy shard could not use the idle ones' memory. |
| An eighth of the memory, extended by two memory tables for each replica (built) | Not timed again by itself. The study's patch of the same kind doubled the uploads of 16 shards. |

The extension is a negative `Cache.Reserve`, which Pebble does not document, so a test fills more memory tables than the cache holds and then expects blocks in it. Without cgo the cache is on the Go heap, so it costs twice its size; that is why the share is an eighth.
Memory tables are 1/256 of the cache, from 2 to 16 MiB. Each replica also preallocated 17.6 MB of write-ahead log that the zero-filling file system made redundant.

## Uploads and failover on one full shard

The first run on an idle machine missed both targets: 1,564 and 1,433 uploads/s against 2,145 and 1,938 (73%), 1,157 with the tables out of the page cache, and a failover of 4.2 s after that.

| Cause | Change | Effect |
| --- | --- | --- |
| A new leader assessed all 60,000 volumes before it served: 1.3 s, nearly all in processor cache misses | It loads in the background after 100 ms. Only the roster rows of the holders come first, because uploads index by them. | A failover took 1.9 s before, with 2 million files in 60,000 volumes, and 1.0 to 1.6 s after, with 12 million. |
| The commit read the new reference's key, which cannot exist for a new file. It was the only random read that no earlier request had cached. | No read without references | Not measured alone; it was 0.37 of the 6.6 CPU seconds of applying. |
| Bloom filters of the last level were built and never read, because `Get` ignores them | Not built any more | 5.42 GB became 5.33. |
| The measurement began while the gateways loaded their location indexes, and its files of 200 bytes made volumes of thousands, whose fragmented sets took 30% of the CPU | It waits for idle servers, and volumes have 180 files as in the archive. | This changed the test, not the product. |

Afterwards only the saturated machine was available: 82%, 89% and 95% of the empty rate, at 17 to 36% more coordinator CPU for each upload. An idle machine may well stay below 80%.

Reading those filters through an iterator was rejected: one table's filter is a block of 1.4 MB, the cache has 128 shards of 4 MB, and a miss would cost far more than the 4 KiB block that it saves.

## `fsck --names`

| Option | Cost for 200 million names |
| --- | --- |
| As it was: ship every record to the command, and look up each reference | 58 µs of coordinator CPU a name, and one call at a time |
| The same in parallel | Not built: it would meet the target only while 12 GB of references are cached, and otherwise is 200 million disk reads. |
| Merge the index of names by file with the references | Not built: that index has no references, and would not check the objects themselves. |
| Sum a seeded hash of each reference on both sides, by class, and look up only the classes that differ (built) | 0.7 to 2.5 µs a name, in sequential reads |

A class is 16 s of the reference's time, modulo 65,536. Classes by hash would be spoiled by the uploads during a scan: 10,000 of them touch 14% of the classes, against 4 classes by time. If every class differs, the check is the parallel lookup after one wasted scan.
Three quarters of the scan is Pebble loading blocks, so little is left to gain without another table format. Two scans for each coordinator run at once, to leave it its cores.

## `restore`

A plain `restore` already ran all groups at once. The surprise was the log after the snapshot: 94,000 uploads, about 80 MB, took 41 s to apply, while the snapshot's 761 MB took 10 s.
A snapshot was due once the entries were as large as it, which for a full shard is 9 million uploads and over an hour at that rate. It is now due at an eighth. That multiplies the snapshots' traffic by 8, to about 1 MB/s for each store at the archive's upload rate, and lowers a store's disk from 5 to 3.5 times the catalog.
A generated catalog has no such log, so measuring it alone would have reported a pass.

`restore --accept-loss` staged one chunk at a time under one mutex for all groups, and wrote a store's snapshot through memory tables. A backup now mixes the chunks of 16 groups, so one sequential read feeds 16 table builders, and a snapshot is ingested.
Before, a million files took 16 s to back up, 24 s to restore from that and 92 s from a store, at a load average of 180. The runs after were not alternated with those, and the last path was not timed again.

## `recover`

It listed every file of every volume from each holder in turn. It now asks each peer for its inventories, and lists a volume only where the peer has a copy that is not on record *for that peer*. Comparing with the volume's live generations would be cheaper, and wrong: a liar may have taken the generation first.
With 102 real peers at 50 ms, 4,445 volumes and nothing to recover, three alternating runs took 59.7, 60.2 and 64.9 s before, and 1.9, 1.9 and 3.2 s after.

## Commands and final results

The coordinators, log stores and 12 peers were real processes on one 32-vCPU AMD EPYC virtual machine. The catalog was [generated](../internal/lab/README.md#generated-catalog), fully compacted, with a name of 45 bytes for each file, and 200 files a volume on 30,000 peers that never connected.
**No generated file had bytes behind it.** Each of three coordinators had a 512 MiB cache, and the log stores were on tmpfs.

```sh
tools/measure-catalog.py --directory run --gateway-directory /dev/shm --coordinator-flag=--cache-bytes=512MiB --records 8000000 --shards 16 --gateways 1 fsck queries backup restore restore-backup
tools/measure-catalog.py --directory run --gateway-directory /dev/shm --coordinator-flag=--cache-bytes=512MiB --records 12000000 --shards 1 --gateways 1 --seconds 15 compare failover evict uploads failover
```

Cells have the time, and in parentheses the CPU seconds of all coordinators, on 20 cores that other jobs shared. The last column is **extrapolated** linearly from the slowest of them for each file.

| 16 shards, one log store | 2 million files | 4 million | 8 million | The command's memory | 200 million |
| --- | --- | --- | --- | --- | --- |
| `fsck` | 0.1 s (0.2) | 0.1 s (0.3) | 0.1 s (0.4) | 20 MiB | 12 s |
| `fsck --names` (target: 10 minutes) | 0.4 s (1.4) | 0.8 s (4.0) | 3.0 s (18) | 24 MiB | 75 s |
| `backup` | 5.9 s (7) | 6.3 s (20) | 35 s (60) | 156 MiB | 15 minutes |
| `restore` (target: 30 minutes) | 7.5 s (71) | 13 s (120) | 96 s (282), on a saturated machine | 13 MiB | 12 to 40 minutes |
| `restore --accept-loss` from the backup | 16 s (68) | 26 s (103) | 69 s (163) | 159 MiB | 29 minutes |
| `find --name` over all keys | 0.5 s (4) | 0.9 s (11) | 4.5 s (44) | 5 MiB | 2 minutes |

A real `restore` also applies the entries since each snapshot, up to an eighth of its size. At the measured 2,300 uploads/s a shard, that adds up to 8 minutes with 16 shards of 12 million files, and 2 minutes for each of 84 shards that has a core.

`status`, `du` of a bucket, a listing's page, `find --sha256`, `takedown` and the dashboard's files at risk took under 0.7 s at each size. `ls -r` and `du` of a prefix read 25,000 to 55,000 names/s. None of these commands took over 15 MiB.

| One shard of 12 million files (5.3 GB), named uploads of 200 bytes | Result |
| --- | --- |
| Uploads/s, and those of an empty shard in turn (target: 80%) | 520 of 633, 311 of 351, 392 of 411, on a saturated machine |
| Longest time without an upload after the leader's `SIGKILL`; after its `SIGSTOP` (target: 2 s) | 1.6 and 1.0 s; 1.0 and 1.0 s |

A saturated machine hides part of the difference, so two rows were repeated on an idle one with 32 vCPUs:

| Idle machine | Result |
| --- | --- |
| Uploads/s of 12 million files' shard, and of an empty one in turn, for 12 s each (target: 80%) | 1,901 of 2,221, 1,844 of 2,053, and 1,668 of 2,211: 86%, 90% and **75%**, or 83% together |
| `restore` of 16 million files in 84 shards, one run | 42 s and 582 CPU seconds. For 200 million that is 9 minutes by **extrapolation**, or about 14 with the longest logs (target: 30). |

The runs that took the most coordinator CPU, 64 to 69 s against 46, include the slowest and one of the empty shard. Compactions are the likely cause, which was not confirmed.

The first release held 200 million records without names on six machines with 8 vCPUs, and served 172,000 to 196,000 lookups/s or 24,600 commits/s.
