# Lookups with 84 shards

## Problem

At full size, with files of 8 KiB, a read cost the gateways 470 to 560 µs and the coordinators 240 to 250, and made 1.1 lookups: 0.79 of a file and 0.31 of a name. The target was half of each time.

| Guess | Finding |
| --- | --- |
| Each lapse of a lease drops a shard's cache. | Wrong. The cursor continues, and a second run had as many lookups without a lapse. The lapses had [causes of their own](bugs/name-leases-lapsed-without-fault.md). |
| Renewals grow with shards times gateways. | Wrong. They were already [one poll for each pair of hosts](leases.md). |
| The caches are too small. | Right. That run scaled `--cache-bytes` to 8 MiB, which left room for 1,800 locations and about 600 names, among 400,000 files. The default has 32 times as many. A small cluster with caches scaled alike made 1.07 lookups a read. |
| The owner repeats the entry gateway's lookup. | Only for the files that it serves; by estimate a sixth of the lookups. |
| Lookups are cheap, because they are batched. | Only those of files. Names were batched for each shard, so with 84 nearly each had a call, and each call a round of Raft heartbeats and of confirmations by the log stores: about 14 messages. |

A bigger share of the memory for locations would have suited only that run's scale. So the changes make a lookup cheap.

## Changes

1. **Names are looked up under their lease.** The leader records the reader and answers at once, for all its shards in one call. The gateway uses the answer only if it may cache it, and the lease is valid
   under the same lock. Such an answer is a cache entry that is read once, so [the argument for the cache](leases.md#safety-argument) covers it, after [one repair](bugs/deposed-leader-permitted-caching.md).
   `TestCachedNamesAreLinearizable` now repeats old answers at random, as a deposed leader would, and fails on all four seeds without the check of the cursor. An absent name costs one more call.
2. **A gateway asks its own location index first.** It had kept that for outages only. With 8 gateways it answers three eighths of the lookups, and with up to three gateways all. The index's marks of stable
   holders changed only with a volume, so it now lists all volumes at least once an hour.
3. **A busy gateway's batch waits up to 8 ms**, not 2. At full size a pair of hosts has about 300 lookups a second of each kind, so 2 ms had hardly made batches. A quiet gateway still sends at once.
4. **File IDs are computed, not cached.** The cache took 1.4% of the gateways' profile, or 7 µs a read, to save an HMAC. Without it, a location takes 402 bytes and is counted as 448 instead of 576.
   Evictions of locations and names no longer start a goroutine.

## Result

Three coordinators, 84 shards, 8 gateways and 12 peers ran as processes on five cores, with 30,000 files of 8 KiB, half by name, and 1.5 MiB of `--cache-bytes`. `holdfast-lab load` sent
2,000 reads and 8 uploads a second to one gateway, which gives its links nearly the rates of the full size. Peers were 80 ms away. The machine's load average was about 150, so the counts are
steadier than the times: the peers, which did not change, cost 160 to 194 µs. Three alternating runs of 12 s, each pair with a new seed:

| For each read | f7709667 | With all changes |
| --- | --- | --- |
| Coordinators' CPU, µs | 478, 439, 470 | 257, 298, 297 |
| The part of that which an idle cluster costs too | 100, 110, 135 | 115, 135, 135 |
| Coordinators' writes | 4.34, 4.52, 4.56 | 1.23, 1.24, 1.16 |
| Gateways' CPU, µs | 584, 565, 614 | 499, 583, 562 |
| Gateways' writes | 6.00, 6.02, 6.08 | 4.73, 4.73, 4.58 |
| Lookups at a coordinator | 0.94, 0.94, 0.94 | 0.72, 0.72, 0.72 |
| Median latency, ms | 8.3, 9.6, 9.0 | 10.4, 13.1, 15.3 |

Changes 1 and 2 were timed together. With reads at all 8 gateways and no delay, one run each, they took the coordinators from 504 to 292 µs and 3.9 to 1.6 writes, and the gateways from 905 to 810 µs and 6.0 to 5.1 writes.
Changes 3 and 4 then took the coordinators' writes from 1.36 to 1.12 in one run at one gateway; their CPU time was within the noise.

`TestCallsDoNotGrowWithShardsTimesGateways` bounds the calls of an idle second, and of sequential, repeated and simultaneous reads, with 84 shards, 6 coordinators and 8 gateways.

## At full size

One run each on the same noisy machines, with that hour's changes to the other parts: the gateways took 495 µs a read instead of 552, and the coordinators 179 instead of 246. Lookups of files fell from 31,500 to 19,000 a second.
Those of names stayed at 12,500, because that run's cache of 512 KiB has room for 0.3% of the names.

Reads by name stalled for 15 s while a gateway and a coordinator were down, and the guess was that their return had done it. It had not: the misses began 7 s before the gateway started, and ended 7 s before the coordinator listened.
Its shards moved back without a burst of misses. Seven gateways were near their machines' limit of packets, and the coordinator that had taken 12 of the 14 shards lost 55% of its CPU time to its host for part of that time.

The product made it worse. Once the leases had lapsed, one gateway had 1,288 calls in progress for 2,394 names, because a shard's batch waited only 10 ms for the call before it. It now waits up to 250 ms, which
bounds a gateway's calls to slow leaders at about 340 a second with 84 shards (`TestReadsWithoutLeaseShareCallsToSlowLeaders`). That was not measured at full size.

A read could instead wait for any lease that ends after its own start, and then use the cache. That needs leaders to grant leases that have already ended, and was not built.

## What stands in the way

**Both targets are missed.** The coordinators' time above idle is about halved, but at full size 1.0 of each one's 1.6 cores remained when almost no lookups ran. That is uploads, Raft's heartbeats and the peers' inventories.
Its profile is flat: the Raft loops take 14% of a coordinator, applying entries 8%, and Go's scheduler 18%.

In a gateway's profile at full size, all calls for lookups took about 8%, without their share of the scheduler. The hop to the owner takes about a fifth, by estimate, and most hops end in a refusal to serve the file.

Two changes to the hop were built, timed in two rounds of the setup above, and removed. The gateways' CPU time is a multiple of the peers', which cancels most of the machine's noise.

| Version | Gateways' CPU | Their writes for each read | Median latency, ms |
| --- | --- | --- | --- |
| With the four changes | 3.47, 3.05 | 4.67, 4.74 | 7.4, 9.7 |
| And refusals on the link's reading goroutine | 2.99, 2.97 | 4.66, 4.71 | 9.2, 7.9 |
| And a busy gateway's hops to one owner share a write each 8 ms | 2.93, 3.18 | 4.29, 4.38 | 14.4, 11.0 |

Neither gain exceeds the noise. The first makes a link wait for the disk cache's lock. The second delays hits, and helps only while few gateways carry the whole load.

| Not built | Why |
| --- | --- |
| A digest of each owner's cache, so that no refused hop is made | It would save about a tenth of a gateway's time with 8 KiB files, and nothing measurable with photos. It needs a second protocol for the owners' counts of accesses. |
| No lookup at an owner that has the bytes | Lookups share calls, so it would save under 2 µs a read. |
| An index of every shard at every gateway | It would end the lookups of files in that run, but the archive's 200 million files do not fit. |
