# One memory budget

## Problem

A model tester's study of `67e65ec4` found that memory ran out before the archive's size:

- Every replica kept 1.35 kB for each volume, and a leader 0.5 kB more. A coordinator with a 256 MiB cache took 2.0, 5.6 and 15.3 GiB at 0.3, 1.2 and 3.3 million volumes. By extrapolation, each of six needed 11 GB for 200 million files, and each of three 15 GB.
- The block cache and the file index took fixed shares that ignored this, and without a memory limit the heap reached twice its live data.
- The location index had a fixed 1 GiB, which was full at 120 million files with eight gateways. With 66% indexed and no coordinator, 30 to 35% of the cold reads took over 1 s. The fullest of 64 gateways got 9 shards against a mean of 3.9, and the fullest of 8 got 38 against 31.5.

## The budget

`--memory-bytes` defaults to the least of the machine, the cgroup and what `GOMEMLIMIT` implies. Go's limit is 80% of it, which leaves the rest to the page cache and the sockets. A server lacks memory once its live data passes 70%, or its location index does not fit.

A fixed limit makes the collector run continuously once the live data reaches it, which is worse than using memory that the machine has. So the limit follows the live data at 125%, up to 95% of the machine.
A cache that a flag makes larger than its default lowers the other shares. Without that, a gateway with a cache of 10 GiB on 16 would have gained 7 GiB of new defaults.

Shares that shrink as the volumes grow were not built. Pebble's cache cannot be resized, and with the next change the volumes are a small part.

## Volumes

| Option | Bytes for a volume with nine holders |
| --- | --- |
| As it was | 1,540 on every replica |
| A holder's seven sets behind one pointer, as the study proposed | About 750, computed. Not built: the apply rules copy holders by value and then change them, so a shared pointer would let one missed copy corrupt other volumes. |
| A compact format of its own on followers | Not built. A field that it forgot would be lost on followers only. |
| **Followers keep the encoded record that the disk has** | **215** on followers, and 1,540 on the leader |

Four of five replicas are followers, so the mean falls to 480. A collection of 28,571 volumes took 2 to 7 ms instead of 15 to 28. A new leader decodes them in 0.2 s on a busy machine, while it serves. Before that it reads only the holders' IDs, in 18 to 44 ms, which the old code had to visit too.
A follower keeps its last 64 changed volumes decoded, so uploads cost it no more than before.

## The location index

| Assignment | Most shards on one of 8 gateways, and of 64 |
| --- | --- |
| The first three by rendezvous hashing | About 38, and 9 |
| Always the least loaded | Even. It is only used to find the capacity, because one changed gateway can move every copy. |
| **Rendezvous order among the gateways with capacity left** | At most 33, and 5, in 50 clusters each |

All first copies are placed before any second one, so a change of one gateway moved at most a quarter of the copies, and never all three of a shard. Sites come before load: with sites of 3, 3 and 2 gateways, the last two have 42 shards each.
A site with one gateway gives it every shard, and it reports a lack of memory if they do not fit.

Full indexes lack different files, so a miss in an incomplete one asks the other two. The files that the first has found wait at most 200 ms for them. Otherwise one silent gateway would delay every such batch by a second.

## 400 million files on six coordinators and eight gateways

The servers have 16 GiB, or 17.2 GB, and report a lack of memory at 12.0 GB. The catalog has 84 shards, five replicas and 2.4 million volumes. This table is **computed** from measured costs.

| A coordinator | GB | A gateway | GB |
| --- | --- | --- | --- |
| 400,000 volumes that it leads, with each leader's peers | 0.9 | 33 shards of the location index, of the 5.7 GB that it may take | 3.1 |
| 1.6 million that it follows | 0.3 | The same with 42 shards | 4.0 |
| A complete index of its 67 million files | 2.2 to 4.4 | Caches | 1.1 |
| The block cache, and 71 replicas' memory tables | 3.3 | Repair's buffers, during a mass repair | 2.1 |
| **Sum** | **6.7 to 8.9** | **Sum** | **6.3 to 7.2** |

One run checked the large terms with real processes, at `--memory-bytes` scaled alike. It had 33.4 million generated files without names, 200,000 volumes, and a mock of 30,000 peers. Both indexes were complete, and the status reported no lack of memory.

| | Scale | Budget | Live heap | Required budget | Peak resident |
| --- | --- | --- | --- | --- | --- |
| A coordinator that leads 7 shards, and follows none | A half | 8.6 GB | 3.8 GB | 5.6 GB | 6.8 GB |
| A gateway with all their locations, at 19.9 bytes a file | 22% | 3.8 GB | 0.8 GB | 2.0 GB | 1.5 GB |

The followed replicas would add about 0.7 GB to that coordinator. With one slot of the background class, which also sent the log store's snapshots and the locations, its file index was complete after 144 s. No run has had 400 million files, or six such coordinators.

## The change feed

A million entries a shard lasted 5.8 days at the archive's rate with 84 shards, where the manual promised 30. Catalog version 6 keeps 32 million, which lasts 30 days with 16 shards, or at 1,000 uploads a second with 84.
The study proposed a limit in bytes. That needs a running sum in the replicated state, and keys already bound an entry's size. At about 75 bytes an entry, the feed adds a sixth to the catalog that the same uploads add.
