# Scheduling reads on scarce uplinks

## Problem

With files and uplinks both at 1/366, 6 to 10% of the worst hour's reads missed their deadline of 1 s plus 2 s per MB. Nobody knew whether
the archive would too. [Scale](first-release-runs.md#full-size-files-on-real-uplinks) has the command and the current figures.

It would have. Unscaled, 300 peer processes missed up to 5% of an hour's reads with the cache off, and 0.1% with eight gateways and caches.
In virtual time, at 69% of the roofline, 0.56% missed, and **all 138 of those files were under 1 MB**.

A peer sent its stripes in arrival order. A large read keeps 4 MiB requested, and has many seconds to spare. A small one has little more than
a second, and waited behind those stripes. More gateways made it worse (0.016% with 2, 0.56% with 16), because each knows only its own requests.

## Method

| Kind | What ran |
| --- | --- |
| Real | 300 peer processes through the evening, on one 8-vCPU virtual machine. With 1,500 files, one large file on slow holders can be a hot spot that the archive would not have. |
| Virtual time | The real gateway code without cryptography, 16 gateways, round trips of 20 to 60 ms, and modelled uplinks. The holders are the simulator's at 01:00 of day 21 of `synthetic-evening`: 404 of 1,000 peers online. Every read is of a new file. Runs last 20 to 64 s, and each figure is from one. |

Commit `578e922` has the model and every alternative as a patch. Its last version delays cancellations by half a round trip; the first table below used
instant ones.

## Roofline

A file can only use its holders' uplinks, and the slowest group of peers sets the limit. `simulate --roofline-day` computes it. It is a third to
a half of the online uplinks' sum, and hardly falls in the evening: 1,670 MB/s for the modelled hour. The archive asks 2,000 MB/s of 1,000 members,
or 1,160 MB/s after a 42% hit rate. Without a cache, no scheduler can carry it.

## Order on the uplink

Missed reads in the first 20 s, so the queues are still growing in the last column.

| Design | 69% of the roofline | 89% |
| --- | --- | --- |
| Arrival order | 0.56% (32 s) | 4.9% |
| The same without duplicates of stalled requests | 1.7% | 11% |
| The same, assigning late: a window of 1 MiB instead of 4 | 0.007% | 0.34% |
| Each stripe is due in proportion to its offset | 0 | 0.01 to 0.07% |
| **Each stripe has its read's deadline** | 0 | 0 |

Only the deadline was kept. A smaller window helps for the same reason, but limits a single read on fast, distant holders.
Over 48 s, with all else equal:

| Load | Arrival order | Earliest deadline | **And late responses last** | Per-stripe deadlines |
| --- | --- | --- | --- | --- |
| 69% of the roofline | 0.96% | | 0 | |
| 90% | 11% | 0.006% | 0 | 0.07% |
| 119% | 39% | 1.3% | 0.56 to 0.65% | 8.1% |
| 69%, and a fifth of the peers have a quarter of their declared uplink | 4.4% | 0.03% | 0.03% | 0.22% |

At 119%, reads in time carried 1,957 of 1,983 MB/s, against 1,649 in arrival order. That exceeds the roofline because only the slowest peers are saturated,
and large reads finish after the run. The per-stripe column is why a gateway passes the whole read's deadline to the gateway that caches a segment.

On real processes, by seed. The last column was built later, with the final rule for stable peers and with others' changes to the read path.

| Misses | Arrival order | Deadlines and a factor of 4 | Final |
| --- | --- | --- | --- |
| Two gateways with caches | 2, 15, 0 | 0, 0 | 0, 0, 0 |
| Eight gateways, 8% cache hits | 159, 1 | 0, 0 | |
| Eight gateways, 22% cache hits, 40 ms | 27 | | 0, 0 |
| Two gateways, no cache | 1,487; 359; 711 | 1, 0 | 2, 6, 10 |
| Eight gateways, no cache, 300 reads/s, 40 ms | 1,173; 769 | 8, 12 | 2, 1 |

Large files pay, within their deadlines: without a cache, p99 of all reads went from 3.2–5.2 s to 3.7–5.9 s, while p50 fell from 106–213 ms to 48–65 ms.

The same may slow the tail when a third of the peers are paused. With 500 peers and the main job's file sizes, p99.9 was higher in seven of nine paired faults: 172 to 748 ms
against 159 to 402, with medians of 289 and 252. With 250 peers both versions were far above 500 ms (0.8 to 2.5 s against 0.7 to 1.7). No read failed. We did not separate the causes.
One deadline for all files below 256 KiB is the untried remedy.

We first planned a queue in the peer's read handler. It would have needed a timer, and a rule for connections that are blocked. The link's
send queue already handles those, so the order is there.

Ranking late responses last without a bound was a mistake that the review found: an uplink that stays saturated never sends them, the fetch
times out after a minute, and a file with one reachable holder is unreadable. A deadline is now extended once, by 40 s. The figures on this page predate
that. In an overload of more than 40 s, clients that keep waiting will cost more misses than the tables show.

## Overload and recovery

Four times the archive's load, 2.8 times the roofline, for 12 s. Cells are the misses of the reads that began in each 6 s.

| | During | During | After | 6 s later | 12 s | 18 s |
| --- | --- | --- | --- | --- | --- | --- |
| Arrival order | 55% | 76% | 70% | 55% | 49% | 40% |
| Deadlines | 10% | 20% | 16% | 5.4% | 2.2% | 1.5% |

Recovery is not immediate. The burst's large reads are still within their deadlines, and use the spare capacity for tens of seconds.
We tried to drop or demote them earlier, on 300 members with three times the load for 16 s:

| Addition | Misses | 16 to 24 s after the burst | In time, of 517 MB/s |
| --- | --- | --- | --- |
| None | 4.6 to 4.8% | 1.4 to 2.2% | 467 |
| Late as soon as the holders' uplinks cannot send the rest in time | 4.6% | 1.8% | 466 |
| The same with a third of the uplinks | 4.3% | 1.1% | 471 |
| A response counts as late 150 ms early | 4.0% | 1.9% | 471 |
| No deadline closer than 2 s for each remaining MB | 4.8% | 0.6% | 453 |
| The same with a window of 2 MiB | 4.3% | 0.05% | 455 |
| Large reads get twice their time | 4.6% | 0.3% | 435 |
| A late read gets a new deadline instead of the last rank | 4.6% | 1.2% | 469 |

Those that recover faster lose goodput, and none was worth a second rule.

## Duplicates

The standing guess was that hedges and stalled requests keep the queues full. It was wrong: a cancelled request leaves the peer's queue, and all duplicates
together take about 1% of the uplinks (3% if no peer declares its uplink). They correct choices that were made on stale queue lengths.

| At 119% of the roofline | Misses | Bytes sent, MB/s |
| --- | --- | --- |
| Unchanged | 0.56% | 1,991 |
| No latency hedges | 0.81% | 1,983 |
| No duplicate before a quarter of the time to the deadline | 0.76% | 1,985 |

So we did not build cancellation instead of duplication. Measuring speed only on empty queues was worse too (1.0%), and so were queue lengths that are
reported at sending instead of at arrival.

## Stable peers

Three rules steered reads away from the most stable 5%: a factor of 2 for day-old connections, up to 2 for bytes served, and 5 ms plus 0.1 s per MB for
peers that a coordinator marks. The fixed amount vanishes beside queues of hundreds of milliseconds, which is why the share was 8% in the main job and 18% at scale.
One rule on the coordinators' mark replaces them.

The last two columns are the main job at a quarter of its size, 249,177 reads a run; "strained" has two thirds of its uplinks.

| Rule | Share of fetches at 69% of the roofline, virtual time | Misses in each run | Strained |
| --- | --- | --- | --- |
| The three rules | 18.3% | 0 in seven | 6, 10, 57, 114 |
| Cost times 3 | 13.9 to 14.5% | 0, 0, 4 | |
| Cost times 4 | 12.2 to 13.0% | 0 in six, 2 | |
| Cost times 2, and the queue times 6 | 12.0% | 0 in six, 24 | 0, 8, 14, 30, 240 |
| The same, at most a tenth of the time to the deadline | | | 0, 8, 35, 53 |
| The queue times 4, at most 3% of that time | | | 0, 0, 0, 3 |
| **The queue times 6, at most 1/32 of that time** | 13.9% | 0 in four | 0, 4, 10, 19 |

We committed a plain factor first, and took its few misses for noise. They were real: sparing a peer lengthens the queues of slow holders, and some files have no others.
The row before the last may be better under strain; four runs cannot tell, and we did not measure its share with the limit. Near the roofline the stable peers' share
rises to 16%, since they have 14% of the uplinks and are needed.

## CPU of choosing a holder

Share of the gateways' samples in the quarter-size main job, from three or four runs each.

| Change | Share |
| --- | --- |
| None | 3.3 to 3.9% |
| No locks, one pass, no exponential decay, and stopping at the first fast holder | 3.0 to 3.1% |
| Presence cached for 100 ms, and a direct-mapped table before the peer map | 1.2 to 1.3% |

We expected the locks to be the cost. Most of it was cache misses in three `sync.Map` lookups for each holder.

## The scaled runs

The 1/366 case also has an artefact. Gateways derive deadlines from the real sizes, so all are about 1 s, and a file of one chunk can be neither striped nor overtaken within
its size class. On 400 peer processes, deadlines changed nothing (894 and 965 misses in 79,712 reads); with the gateways' deadlines scaled too, 421 missed.
The final version, with its limit on the stable peers' penalty and unscaled deadlines, missed 352, and 1.5% in the worst hour. Stable peers served 26 to 30% in all four.
In virtual time the same demand missed 5% scaled, and nothing unscaled. Such runs test coordinators and gateways at size, and overstate the misses.
`gateway --size-scale` now [removes the part](scale.md#the-gateways-had-the-wrong-deadlines) that came from the deadlines.
