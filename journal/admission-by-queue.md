# Admission by queue

[Admission](../internal/gateway/admission/README.md) describes the result. It replaces [the second design](admission.md), and keeps its marker, its order of requests and its pages.

## Problem

The second design refused reads while nothing was saturated. It had been tuned on one gateway with one core, and a real one has thousands of reads in flight.

| Rule | Effect at the archive's size |
| --- | --- |
| With over 2,048 requests, those in flight included, a wait of 0.4 s was an overload. | Each pause of the host was one. |
| Each refusal extended the overload by 2 s, and each early drop permitted further ones. | [Refusals outlasted it](bugs/refusals-outlast-overload.md). |
| A fifth of 32 slow reads set a limit on all reads. | Slow holders delayed the files of others. |
| At most 3,000 small reads a second were refused for each processor. | The others held their connections. |

## Design

Each resource has its own present measurement: the marker for CPU time, the delay that three quarters of the peers share for the network, Little's law for storing
uploads, and a holder's own report for its uplink. A class refuses only while its queue is too long for the rate at which it is being served. A refusal shortens that queue, and changes no other state that refuses.
A read that need not wait takes no lock, and no timer or context.

Two things remember the past. The allowance for a pause only prevents refusals. An overload, once measured, lasts until its queue has been short for a second, so clients
with over 64 connections that keep a resource saturated are refused after a burst, although they would only have waited without it. We found no rule without memory that serves both
an open loop in time and a batch of 2,000 connections without refusals.

## Bursts and pauses

*Simulated*, at two thirds of the capacity; `TestPauseOfTheHostIsWorkedOffWithoutRefusals`.

| Cumulative step | Refusals |
| --- | --- |
| The backlog divided by the measured rate, after 0.25 s | 237 after a pause of 0.5 s. The burst's lookups take the CPU time first, so the rate looks tiny. |
| After 0.5 s | 1,236 after a pause of 1 s |
| An allowance of 3.5 s of the usual arrivals | 3,164 after a pause of 2 s |
| **An allowance of 4 s** | None |

The price is the onset of a real overload: for 2 to 3 s, reads are late instead of refused. A real gateway that was stopped for 0.1 to 2 s at 1,500 reads a second refused none, but neither did the second design at that low load.

Wrong guess: that each refusal should widen the next window, so that a flood cannot leave CPU time only for refusals. At three times the capacity the refusals then admitted more than the processor could serve, and nine in ten admitted reads were late.

## Saturated holders

*Simulated*; `TestOverloadedUplinksKeepTheirGoodputAndRecover`. Cells are goodput as a share of the uplinks, in one to three runs. Reads that share a fetch take it above 1.

| Step | At twice the capacity | At five times |
| --- | --- | --- |
| No limit, and the second design's prediction | 0.06 | 0.09 |
| That prediction, against 40% of the read's time | 0.49 | 0.56 |
| Count what the earlier ranges have yet to request; 75% of the time | 0.28 | 0.21 |
| Count the later ranges too, which a new one would make late; 60% | 0.80 | 1.05 |
| Drop only where a holder owes bytes to a late read | 0.79 | 0.86 |
| **Where it owes bytes to a read at risk; undroppable late starts yield for 30 s** | 0.93 | 1.02 |

The prediction is pessimistic for a small read beside a page, so it needs the evidence of a read at risk. Up to 64 reads may not be refused, so a small gateway always carries that many in an overload. They took a fifth of the
uplinks until they yielded. They yield only within 5 s of a drop, or one client's parallel reads would starve each other.

## The network

[At the archive's size](../docs/performance.md), the reads collapsed while the gateways were a quarter idle. Lookups then took about 40 ms and holders over 1 s, so a ping of the servers would not have shown it.

We considered one window for each round trip of the network, as for CPU time. A rate that follows a lagging measurement should oscillate, so we limit the bytes in flight instead. Real processes, one run each on a busy machine, with 1,000 reads a second
of 30 kB behind a link that carries about 405. Cells are reads in time a second, from 8 s after the onset.

| Design | The link has a deep queue | It drops packets at 50 ms |
| --- | --- | --- |
| The second design | 77 | Not measured |
| A limit of at least 16 MiB | 28 | Not measured |
| **At least 4 MiB** | 357, and 39 late | 398, and 112 late |

With the short queue, the peers report queues, and their files' reads are dropped instead. A first contact with a peer during a congestion teaches a wrong shortest time, so a gateway that starts then is blind at first.
If the routes to most peers become 100 ms longer at once, reads are delayed, and some refused, for several seconds until the delay is recognized as foreign.

## Result

`af4bbc4f` against `7584cdb5`, three alternating runs on a quiet machine with 32 cores. The gateway had one core, and each run found its own capacity. The candidate includes other changes to the HTTP servers.

| Load | In time at twice the capacity | Before | At five times | Before |
| --- | --- | --- | --- | --- |
| Photos; capacity 457 to 537 a second | 697 to 709 | 628 to 713 | 772 to 849 | 487 to 718 |
| Reads of 60 kB; 3,662 to 5,722 | 4,438 to 6,125 | 3,255 to 5,389 | 3,266 to 3,923 | 2,794 to 3,762 |
| Uploads of 8 kB; 1,583 to 2,369 | **854 to 931** | 1,429 to 1,811 | **542 to 693** | 61 to 168 |

The reference workload, with 200 members, 2,000 files and four gateways, missed none of 47,041 reads on seeds 301 to 303 with either build. The run that once missed 213 did not recur.

At twice the capacity, 700 to 900 uploads a second were late. In the simulation, that happened when refusals on arrival let the queue empty for a moment, which restarted the measurement. An overload now continues across such a moment. At `2a7ad02d`, with 4,738 uploads a second offered
in three further alternating runs, 1,230, 1,568 and 2,681 requests a second were in time and at most 21 late, against 646, 1,175 and 1,510 for `7584cdb5`. That host withheld CPU time unevenly, most in the first run of `7584cdb5`.

## What is still missed

- Small uploads at five times the capacity. [A refusal](bugs/refusals-take-cpu-time.md) passed through `net/http` and reads the body, and about 10,400 a second filled the core in the runs above. 9,500 are needed, beside the uploads.
- Small reads at five times the capacity kept 57 to 86% of it. [A refusal costs too much](connection-overload.md).
- Clients that retry refusals at once. *Simulated*, with 4,096 of them and a refusal at half of a read's cost, 19% of the capacity is in time in the first 4 s. The second design kept over half. The model omits the refusal before the lookups.
- A late read is never dropped. At 60,000 reads a second on many machines, 7% were late, and the slowest 1% took 18 s.
- Downloads and cached responses are not limited by a congested network.
