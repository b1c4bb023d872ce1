# Repeated requests at a congested gateway

**Problem.** In one run at the archive's size, a gateway repeated 27,000 of 389,000 fetches for a stall and 11,000 for latency, and a cache miss took a mean of 479 ms. In a later run the evening had only 14 stall hedges
in 17,500 fetches a second. At 60,000 reads a second they rose to 5,900, route probes multiplied, and the successful fetches fell. The gateways' network was saturated.

## What a fetch waits for

400 replayed members, 206 of them online and 40 ms away, served 533 reads a second of 8 KiB through eight gateways, with scaled uplinks. All were real processes on four cores of a busy machine. Each row is one run of the earlier code.

| Condition | Mean fetch | Plans for each | Stall hedges | Latency hedges |
| --- | --- | --- | --- | --- |
| No fault | 106 ms | 2.3 | 0.01% | 3.9% |
| Gateways and peers are each paused for about 12% of the time | 144 ms | 2.5 | 0.05% | 6.3% |
| 2,500 reads a second, with all gateways on one contended core | 437 ms | 4.8 | 4.8% | 12% |
| Each gateway's link port is limited to 3.3 Mbit/s | 1,861 ms | 20 | 33% | 44% |

Without a fault, a fetch of one chunk took 95 ms: 47 for the round trip, 34 on the holder's uplink, and 14 in queues. Almost none was relayed, also with data links to only a quarter of the peers.
Its latency hedges won 146 of 252 races, so they stay. The first run's figures resemble those of a saturated gateway. There the first holder answered first in 41 to 48% of the stalls, so it had not failed.

## Options

| Option | Result |
| --- | --- |
| A fixed budget for stall hedges | Not built. A third of the holders can vanish at once, and that needs as many hedges as the collapse had. |
| Wait five times the excess of the median wait over 100 ms | 1,220 misses against 2,385 and 2,741, in single runs. But the reference workload's normal median is 100 to 165 ms, and one slow holder of a popular file can raise it. |
| A grace time that rises with each *false stall*, whose holder answers first after all, and holds back every hedge | Worse than none in two runs: 3,251 misses against 2,382, and 1,882 against 251. A full queue drops packets, so single connections do stall. |
| **The same up to 3 s, and at least six times the shared network delay, but hedges for a deadline at risk stay within their budget** | Below |

A failed holder causes no false stall, so it is replaced as early as before. Route probes slow down with the number that are unanswered: in `TestDelayOfAllRoutesCausesFewProbes`, 5,000 late calls cause about 1,800 instead of 5,000.

Four gateways with limited links got 1,200 reads a second for 20 s. Both variants ran at the same time, and both had the slower route probes and the admission's limit for a congested network.

| Link | Stall hedges, without and with the grace time | Plans for each fetch | Successful fetches | Misses of 23,996 |
| --- | --- | --- | --- | --- |
| 12 Mbit/s | 1,858; 861 | 13.2; 6.9 | 10,694; 11,133 | 1,431; 1,118 |
| 12 Mbit/s | 721; 194 | 7.8; 3.2 | 11,885; 12,090 | 271; 622 |
| 10 Mbit/s | 772; 413 | 8.2; 4.4 | 9,846; 10,553 | 6,157; 3,817 |

The repetitions fell in each pair, and the misses in two. Equal runs differed fivefold in misses, so that gain is not established. Dials of data links have no budget of their own.
On starved cores and with churn, one more pair had 1,033 and 491 stall hedges, and 100 and 128 misses of 15,939. With churn alone, neither the earlier code nor this one missed a read, and their mean fetches took 109 and 113 ms.

**Cost.** During congestion, a holder that does fail is replaced later: after about twice the grace time, unless a deadline is at risk.

## CPU time

On a saturated core, system calls took 33% of a gateway's samples, the whole fetch from a holder 14% without the reading of its link, and the disk cache about 2%. The question to a block's owner and its answer cost more than the fetch.
That hop is small beside a photo of 1 MB, so it stays. Estimating the holders' capacity for it took 2%, and no longer allocates a transfer. No other cheap gain was found.
