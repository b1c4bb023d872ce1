# Running the archive's full size

## Problem

Everything had run with at most 1,000 peers on one machine. The archive has 30,000 peers and 200 million files.
[Scale](../docs/performance.md#scale) has the results; this page has the decisions and what went wrong.

## How to scale files down

Three million files of 1.5 MB in 8 copies are 36 TB, and the peer machines had 240 GiB. Files have a mean of 4 KiB (1/366),
and each keeps the deadline of the file that it stands for.

| Rehearsal: 3,000 peers, 300,000 files, uplinks at 1/366 too | Online | Miss rate |
| --- | --- | --- |
| 4,000 reads/s through a day | 1,400 to 2,100 | 13.7% |
| 2,000 reads/s for 15 s | 2,987 | 0 of 29,930 |

The first row is the archive's demand per peer. It had three causes, which were not separated:

- A 4 KiB file is one chunk, so it cannot be striped as a 1.5 MB file is.
- With volumes scaled by the same factor (733 KB), a peer had 4.5 volumes over 8 shards. The load price has a slack of about one
  volume in each shard, so it hardly acted: the stable 5% of peers held 40% of the bytes. With 64 KiB volumes, 43 for each
  peer, they held 17.6%, as the simulator predicts for the same count. Volume count matters more than files per volume.
- The peer machines, 1,000 peers on 4 cores at 480 times real time, had no idle CPU.

The full-size runs therefore use 64 KiB volumes, 8 cores for 1,000 peers and 288 times real time.

## Limits found

### The maintenance loop starved itself

During the first preload (19,000 uploads/s), `/v1/status` began to time out, and owed copies stopped arriving. A CPU profile of the six
coordinators had 16.7 s of 18 s of wall time in `startVolumeTasks`. It visited every volume with work at each 50 ms tick. Once a
visit took longer than a tick, `select` chose the ticker as often as a task's result, so about one task ended for each visit.

| Change | Status | Owed copies delivered |
| --- | --- | --- |
| None | Times out | Not measurable |
| A pass gets 10 ms of each tick and resumes; no job is prepared at the task limit | Answers | 11 MB/s |
| Also one completion for every two online peers, instead of 64 a shard | Answers | 85 MB/s at first, 56 MB/s over the next 150 s |

An event-driven queue for each kind of work would visit nothing twice. It was not needed: a pass over the backlog takes under a second.

### One slow machine cost every upload five copies

The backlog itself came from the gateways. An acknowledged upload holds one of 4,096 background slots until its slowest holder
answers. One overloaded machine with 3% of the peers filled them, and new uploads then cancelled their writes to healthy peers:
the preload ended with 6.56 copies per file. At 11,000 uploads/s, no machine was overloaded, and nothing was owed.
A full table now cancels its oldest upload instead of the newest. The overload was not repeated after that change.

### Gateways did not scale linearly

| Variant | 8 gateways | 16 gateways |
| --- | --- | --- |
| Requests in strict rotation | 74% of linear | 66% (70% without the cold run) |
| Peers linked to every gateway, so that nothing is forwarded | 80% | 76% |
| Forwarding, and each request to the gateway with the fewest in flight | 93% | 77% |

Forwarding was the first guess, and explained only part. One machine's tunnel process was saturated at every size, and rotation held the
others to its rate. The last two changes were not combined, and the last row ran on a build that was 12 minutes newer. What bounds sixteen balanced gateways was not established: the load
generators' own lag rose from 3 ms to 18 to 28 ms there, so they may be part of it.

### Uplinks at the full demand

With uplinks scaled exactly as the files, 30,000 peers and default gateways, the worst hour missed 10.5% of reads. A 30 s probe before
the day had missed only 0.04%, which was misleading: queues took about 100 s to build. The rate did not fall when the online peers
rose from 13,600 to 21,000, so the overload sustains itself. The cause was not profiled. A guess was that fetches and hedges which are
already late keep slow holders' queues full; that was [wrong](uplink-scheduling.md#duplicates).

Partitioned caches cut the fetches for each read from 0.53 to 0.34, and the worst hour to 0.000068. That run's build was 12 minutes newer.

## Repeating the day at full demand

After the read, lookup and upload paths were rewritten, the day was run once more, on `a3c9e24` and new machines of the same sizes.
**It missed the target that the earlier build had met**; the [next section](#the-gateways-had-the-wrong-deadlines) has the cause. The earlier runs and their prediction predate the deadline order,
admission control and the current rule for stable peers.

| | Earlier, unpartitioned caches | Earlier, partitioned | Earlier prediction | `a3c9e24`, partitioned |
| --- | --- | --- | --- | --- |
| Reads; misses | 10,557,543; 829,115 | 12,011,652; 419 | | 12,007,864; 833 |
| Worst-hour miss rate | 0.105 | 0.000068 | | 0.00017 |
| Late; timeouts; 503s | 528,543; 300,507; 4 | 375; 43; 1 | | 823; 10; 0 |
| Violations; uploads refused | 0; 0 | 0; 0 | | 0; 0 |
| Read latency, p50 and p99 | 52 ms, 11.3 s | 28 ms, 2.2 s | | 32 ms, 1.9 s |
| Upload latency, p50 and p99 | | 48 ms, 147 ms | | 53 ms, 314 ms |
| Completed fetches for each read | 0.53 | 0.34 | | 0.34 |
| Unreachable files per million, mean and worst | 0.9, 8.6 | 0.1, 7.3 | 0.2, 4.4 | 0.2, 7.9 |
| Repair bytes, of the stored bytes | 0.31% | 0.31% | 1.8% | 0.27% |
| The most stable 5%: stored bytes; fetches | 13.7%; 18.8% | 13.8%; 18.2% | 13.7%; 9.3% | 13.7%; 14.9% |
| A gateway: vCPUs, memory | 2.5, 865 MiB | 2.1, 492 MiB | | 1.8, 504 MiB |
| Load generators' lag, p99 of the worst | | 3 ms | | 10 ms |

The first column's request figures lack one of the eight load generators, which was stopped before its last reads ended.

One run of each cannot attribute the doubled misses to the code, because more than the build differed:

- The earlier scripts had not been kept, so the settings were rebuilt from the docs, which lacked the volume size and the trace's flags.
  64 KiB gave 163,000 volumes, against about 200,000. The trace was another sample of the generator, and had to be resampled to reach 30,000 members.
  The results page now lists the flags.
- The generators' in-flight bound was 20,000. The earlier value is unknown; no run reached its bound.
- One gateway had 8,429 of the 10,863 segment requests that waited for admission, and all 128 that were refused. Its machine may have been slow;
  requests went to the gateways in strict rotation.

The misses were spread over all hours and all eight generators. The two worst hours, 8 (85 misses) and 21 (59), had 17,000 and 20,000 peers online,
and the hour with the fewest peers had 20 misses, so a shortage of total uplink does not explain them. Two untested guesses: the rule that moves fetches off stable
peers loads slower ones, and the deadline order turns a few very late reads into more slightly late ones. Alternating the two builds on one set of machines would
separate code from setup.

## The gateways had the wrong deadlines

The generators gave each scaled file the deadline of the file that it stands for. The gateways derived theirs from the scaled size, so a file of 3 KB, due after 3.2 s,
and one of 60 KB, due after 45 s, were both requested for about 1 s. Uplinks therefore sent in arrival order, and a small file waited behind large ones. The earlier
build took turns among size classes, which would explain its fewer misses; that build was not run again. We had [noted the artefact](uplink-scheduling.md#the-scaled-runs), and had not
connected it with this result.

### Evidence

The day's ratios were reproduced on single 6-vCPU virtual machines: 1,000 or 1,500 peer processes, 16 gateways with partitioned caches, generated traces, and the hours
from 18:00. With 0.39 fetches for each read, these runs are somewhat harsher. Temporary code logged the holders, estimates and requests of each late fetch.
Two runs, which also drew the hedging variants below at random, had 191 misses and 188 late fetches:

| Of the 188 late fetches | Count |
| --- | --- |
| The file had less than 16 KiB | 188 |
| The first holder was expected to need under half of the deadline | 187 |
| The gateway took that holder's queue for empty | 166 |
| Two or more holders were asked | 188 |
| An online holder was never asked | 187 |
| A holder that was asked failed or fell silent | 14 |

Each gateway sees a sixteenth of a holder's requests, and learns of a queue only from the answer. In one case, a holder with 17 KB/s that was taken for idle had 91 KB queued.

| 1,500 peers, 8 hours, 199,000 reads; seeds 1 and 2 | Misses | Stable 5%: fetches |
| --- | --- | --- |
| Unchanged | 1, 28 | 14.5, 14.1% |
| No penalty for stable peers | 1, 22 | 19.6, 17.5% |
| **The gateways' deadlines scaled too** | 0, 0 | 13.7, 15.9% |

So the guess about stable peers was wrong, and departures, lookups and admission explain little. With `gateway --size-scale`, the day with 30,000 peers on `c8353c5` had
17 misses instead of 833, and 3 in the worst hour instead of 85. That is one run of each, on different machines, and the later build also has the change for
[stalled routes](stalled-routes.md); only the table above isolates the flag. The flag also raises the limit on the stable peers' penalty, and on the wait for admission,
to those of full-size files. The remaining 17 misses were not examined; a mean of 0.7 unreachable files per million would explain about three.

### Changes to the product that were not kept

**Smaller late responses first.** A late response was postponed by 10 s plus up to 30 s in proportion to its size, instead of by 40 s. Whole stripes kept 40 s.
Commit `a4816a0` has the patch.

| Misses | Unchanged | By size |
| --- | --- | --- |
| Scaled files and unscaled gateway deadlines: 1,000 peers, 200,000 reads, three seeds | 194, 242, 85 | 29, 11, 16 |
| The same with 250,000 reads, two seeds | 91, 97 | 5, 12; from 30 s instead of 10 s: 61, 121 |
| Full size in virtual time, a burst of four times the load, three seeds | 3.8, 3.8, 3.6% | 3.6, 3.6, 3.9% |
| Full size: 300 peer processes, 350 reads/s without a cache, 52,000 reads, three seeds | 47, 4, 69 | 356, 49, 89 |
| Full size: 160 peer processes, alternating on each of five fixed placements; mean of 2 to 4 runs | 61, 595, 1, 0, 24 | 56, 499, 5, 0, 30 |
| The strained main job at a quarter of its size, six runs | 1, 0, 11, 164, 1, 0 | 4, 46, 0, 111, 0, 0 |

The fourth row looked like harm, but each of its runs has its own placement, and the fifth shows no consistent difference. The blocking does exist at full size: on 5 Mbit/s,
16 KiB waited 6.5 s behind a late read's stripes, and under 0.1 s with the patch. But such a read has already missed. The patch would have improved the
measurement and not the archive's miss rate, so the measurement was corrected instead.

**More hedges.** Each fetch drew one variant, so the variants shared their queues. Cells are late fetches, summed over six scaled runs with various orders of late responses.

| Variant | At the day's demand | At 135% of it |
| --- | --- | --- |
| One hedge | 103 | 2,049 |
| Further hedges within the budget | 85 | 1,989 |
| Further hedges may overdraw it | 71 | 1,982 |
| So may a first hedge near the deadline | 70 | 1,846 |
| Further hedges may overdraw it, and ask two holders | 63 | 1,959 |

With full-size files in virtual time, the fourth variant missed 0.38% at 119% of the roofline, against 0.32%. At 99% there was no miss to remove.

**Subtracting the reported queue from a holder's measured latency** was worse: 1,078 and 2,115 misses against 1,022 and 1,736, in 144,000 reads at 135% of the demand.
Scaled deadlines left 219 of the 1,022, so these small scaled clusters do not have a third of capacity to spare.

## Wrong guesses

- Presence, history import and inventories were expected to be the first limits. Importing a week of 30,000 peers took 1.1 s, and
  15,000 peers returned in 12 s without a missed read.
- A peer's share of reads was first estimated from its process's written bytes, which include heartbeats. The gateways' own
  counts replaced that.
- `catalog measure` commits records without bytes to real peers. The audits notice: within two minutes they had distrusted
  nearly every peer, and commits were refused. Commit rates are measured before that.

## Filling the catalog

Committing 200 million records through Raft at the measured 24,600/s would take 2.3 hours. `catalog fill` computes the records in key
order and writes them through a restore's import path in about three minutes. The cost is realism: the tables start fully
compacted, so a lookup reads one level.

## Full-size files on 128 gateways

Three hundred members need 126 vCPUs with their emulated links, load and tunnels, so the archive's evening would need about 12,000. The largest run had 1,232.

With 24 members for each 2-vCPU gateway, 32 gateways missed 0.7% while their busiest machine was 89% busy, so the run with 128 had 16 for each. The smaller runs also showed
players getting 503 from an idle cluster: once a player's gateway had decided to fetch by itself, it marked the request as forwarded, and so gave it the 100 ms
admission timeout of another gateway's request. A client's read that joined such a request had the same fault. Both were fixed before the run with 128.

The first attempt with 128 failed in its preload: with 1,536 concurrent uploads, one file failed 20 attempts, the last with a dial timeout. The cause was not established.
With 384, and half of the files, it worked.

The saturated phase collapsed to 26 reads/s for each gateway. The gateways refused 19,607 ranges for saturated uplinks although the links had no limits: a gateway whose own
machine is saturated takes its holders for slow. Admission by CPU did little, probably because the queues were in the tunnel and the kernel, not in the process. Nothing was tried against that.
