# Admission by bytes in flight

This is the second design. [Admission by queue](admission-by-queue.md) replaced it. It replaced the four mechanisms of the [first design](overload.md).

## Problem

On `b2fc85d`, with real processes:

| Case | Result | Cause |
| --- | --- | --- |
| Photos at twice one core's capacity | Goodput halved, and 55% timed out | Only fetches were paced. Hits, shared fetches and requests to owners were not, and sending their bytes alone filled the core. |
| One visitor's 100 photos over HTTP/2, idle cluster, uplinks of 5 Mbit/s | About 60 refused | Each stream was judged by its own deadline, so the page looked like an overload of the uplinks. |
| The same for a visitor on 3 Mbit/s | 98 aborted | Each stream had to meet the minimum rate by itself. |
| 7,500 slow uploads | 9.6 GB resident | Each spooled body had 256 KiB, and up to 8 MiB for its two background hashes, outside every budget. |

A prototype with one fixed limit of 24 MiB took goodput from 149 to 328 reads/s, but refused 11 of 1,661 reads at normal load.

## Design

One controller decides at the entry gateway. It keeps the first design's marker for CPU time, because that needs no threshold and reacts within one
scheduler round. It adds a limit on the bytes in flight for everything else, which follows the share of slow requests. Owners refuse nothing, so a hit
never turns into a fetch. A wait alone refuses nothing: only a class with many requests and a long backlog does.

Considered and not built:

| Option | Why not |
| --- | --- |
| A limit that follows the marker's delay | It needs a threshold for each machine, and a hit holds no bytes except while its client is slow. |
| The limit on misses at the owner, which knows what is cached | A read would wait twice, and hold response memory at two gateways. The entry asks the owner instead, and only at its limit. |
| A limit from Little's law that is always on | A gateway that joins the pool has no throughput yet, so it would refuse at normal load. |
| A retry at another gateway that accepts a proof of the first attempt's copy | That copy may be under a placement that is about to be removed. |

## The limit

*Simulated*, in virtual time. "FIFO" is `TestThreeTimesTheCapacityKeepsGoodputAndRefusesQuickly`, and "even" is `TestOverloadedUplinksKeepTheirGoodputAndRecover`: 12 peers and two gateways.
The steps are cumulative, and each figure is from one to 32 runs.

| Step | Result |
| --- | --- |
| Start at the bytes in flight; minus half of a slow request's cost, plus an eighth of another's | Even: goodput 0.94 at twice the capacity, but 0.08 at five times. Late reads were dropped and gave no sample, so the limit stayed huge. |
| At most the throughput times the slow time | Goodput 0.92 to 1.05, but a light client got 0.59 to 0.99 of its reads. FIFO: 2% late, from oscillation. |
| At least half of that product, and room for light clients beside the limit | FIFO: under 1% late. Light client: 0.72 in one of six runs. |
| No start at half of the deadline while requests are slow | The onset lost about 1 s of capacity instead of 2.5 s. Light client: 0.80 in one of 12. |
| Wrong guess: count a read as slow before it ends. Removed. | Light client under 0.9 in five of 24. A trace showed that the limit crept upward, because it fell only above a slow share of 20%. |
| Every slow request lowers a limit that is set | 0.91 or more in 32 runs |

## Uneven uplinks

The even test hid a loss. On the reference workload just above its capacity, this design served 204 to 249 reads/s, and `b2fc85d` 253 to 264. A limit refuses
the files of idle holders with those of saturated ones, while the old gate let the peers' queues decide. *Simulated*: 60 peers with log-normal uplinks of 56 MB/s in all,
40 volumes of five holders, two gateways, no cache; one run each. Cells are MB/s in time.

| Design | 60 reads/s offered | 90 | 180 |
| --- | --- | --- | --- |
| The old gate; most of its refusals took over 1 s | 45 | 51 | 57 |
| The limit alone: slow at half of the deadline, and at least half of the product | 34 | 32 | 34 |
| Slow at 0.7 instead | 41 | 36 | 44 |
| At least three quarters of the product instead | 38 | 39 | 41 |
| Early drops instead | 34 | 39 | 40 |
| Early drops, and three quarters of the product | 38 | 46 | 47 |
| Early drops, and slow at 0.75 minus 250 ms | 41 | 44 | 51 |
| All three | 46 | 49 | 54 |
| All three, with 1.5 times the pace to avoid a drop | 46 | 48 | 52 |
| **All three; the limit still starts at half of the deadline** | 42 | 50 | 53 |

The last row halves the late reads at a FIFO onset, 148 against 358 of 1,499. With an earlier deadline at the holders, it also gave the light client all of its reads in 24 runs.
One holder at four times its uplink set no limit, and served nothing in time. Late reads therefore start the drops too; it now serves 21 of a possible 50.

## Pages

| Step | Result |
| --- | --- |
| A window of 16 MiB | Both browser cases load completely, in 11 s and 140 s. On the reference workload, the p99 of a gallery's photos rose from 1.8–2.0 s to 1.6–3.8 s. |
| A page's reads go behind single ones, and are no backlog | *Simulated* with pages alone at three times the capacity: 6 loaded of a possible 48, because no overload was detected |
| They count as a quarter | 88 were admitted, and 31% of their photos were late: only a refusal set the overload, and a page's first read never waited. |
| The backlog itself sets it | At least 44 load, each whole, with under 1% late. |
| The window grows to 64 MiB while the visitor keeps up | Not measured by itself |

## Small requests and batches

| Finding | Change |
| --- | --- |
| Reads of 60 kB at 1.2 times the capacity fell to 178–408 a second, against 3,434–4,138 before. A marker's round trip included thousands of arrivals, but admitted 16 reads, and a refusal cost about as much as a hit. | Small hits never wait. Each arrival widens the next window. A refusal skips the redaction, which took 10% of the CPU time. |
| Each refused upload closed its connection. | A body of up to 64 KiB is discarded. |
| 2,000 connections that each upload 16 bytes in turn had two thirds refused. | Uploads may have a backlog of 5 s. That is why some refusals at the onset take over 1 s. |
| 7,260 of 7,500 slow uploads were refused for CPU time that they would have used minutes later. | An upload is charged when its body has arrived. |
| Photos at three times the capacity: 504 to 510 a second | Memory hits go before disk hits: 591 to 628, measured together with the other changes. |

## Retried uploads

Keeping only the peers' partial files would lose the parts in flight, and a peer discards them after two minutes, which a large body can take to arrive again. So the writes continue.
The first version checked a copy that had been synced meanwhile with the sample of 64 bytes that follows a write. A model tester damaged such copies, and two of seven retries
were acknowledged with fewer than three intact ones. They now get the whole proof.

## Regressions against the third release

The first version of this design kept its goodput for photos, but was worse than `b2fc85d` in three cases. Real runs in this section are single ones, with the gateways on one core of a busy machine, where equal runs differed by 15%.

### A slight shortage of CPU time

With six gateways on three cores it missed 17% of the reference workload's reads, against 9%. We guessed that refusals left the cores idle. A *simulated* processor with log-normal photos, a fifth of them in pages, showed that it was 96% busy.
The refusals ignored sizes and deadlines: a shortage of 13% of the bytes cost 11% of the reads, among them whole pages with a minute to spare, while pages that had begun went before single reads.

| Cumulative step, misses in 2 minutes | 0.95 times the capacity | 1.15 | 1.5 | 3 |
| --- | --- | --- | --- | --- |
| Before | 0 | 10.5% | 30% | 65% |
| The cheapest request first; a page's read counts fourfold | 0.15% | 2.5% | 13% | 46% |
| Pages are no part of the backlog of single reads, and are refused at 12 s of their own instead of 6 s | 0.14% | 2.1% | 10% | 46% |
| Nor do they count toward the 64 requests of an overload; 10 minutes, two seeds | 0, also at 1.0 | 5.4 to 6.8% | 15 to 16% | |
| Not kept: pages strictly last; 10 minutes | 0, but 1.6% at 1.0 | 6.0% | 17% | |

The price is that a page's largest photos wait until they are due in a lasting overload: the p99 of the served reads rose from 16 s to 26 s at 1.15. One sorted queue replaced four lists and the two orders among them.
With two gateways and a busy loop on one core, the reference workload had 85 refusals in 4,207 reads before, and none after.

On a quiet machine, six gateways on three cores then got 1.3 times the reference rate, with 1,500 files and a kill. `b2fc85d` ran at the same time on the other 16 cores, and the halves were swapped for each seed.
This was before the changes for small reads, and includes other gains in CPU time: 5.0 to 5.7 s per GB, against 6.8 to 8.5.

| Misses of about 15,700 reads | Seed 4 | 5 | 6 |
| --- | --- | --- | --- |
| The cheapest first | 3.5% | 0.6% | 1.2% |
| `b2fc85d` | 50% | 20% | 31% |

### Small reads

The generator of the first measurements was too slow to show the cause. `holdfast-lab throughput --load-factors` replaced it. Cells are reads of 60 kB in time a second, through S3, with a capacity of about 7,000.

| Design | 8,400 offered | 21,000 offered |
| --- | --- | --- |
| `b2fc85d` | 7,732 | 6,143 |
| Before (at 7,500 and 30,000 offered) | 3,032 | 2,927 |
| No credit for arrivals | 4,686 | 4,899 |
| No credit for arrivals, and every hit waits | 6,695 | 145 |
| Instead, a second window that counts requests before their authentication | 4,632 to 5,965 | 141 to 179 |
| That window, and one refusal for 4 or 8 admissions | 4,412 to 5,142 | 5,062 to 5,773 |
| No credit for arrivals, only memory hits never wait, 8 refusals for each marker | 5,180 | 6,388 |
| The same with 16 or 48 refusals, and no start without credit while over 64 wait | 7,075 to 7,822 | 5,637 to 5,848 |
| **The same with 32, and a window of 4 MiB instead of 2** | 8,050 | 7,006 |

- The credit for each arrival admitted every miss, and disk hits were free. One pass through the run queues then took half a second, so a read that needed two was late, and leases lapsed.
- That credit had hidden the cost of refusals. With 7,500 open connections one took 77 µs even before its authentication, spread over system calls, parsing and allocation. Two for each read fill the processor.
- Wrong guess: that refusing before the authentication and the lookups is cheap enough. It also cannot tell hits from misses, which cost about four times as much.
- A budget for each marker made refusals late where reads are expensive and refusals are not, in `TestThreeTimesTheCapacityKeepsGoodputAndRefusesQuickly`. It became a rate.
- Small uploads had 7 starts for each marker. The larger window is the only change that concerns them.
- Not kept: four times fewer checks and refusals while over 2,048 wait. It served 4,865 to 5,641 at 21,000 offered, against 3,907 to 5,657 without it and 5,527 to 5,733 for `b2fc85d`, which is within the noise.

### A saturated holder

A read was dropped if it was behind its pace after 0.5 s. A holder sends in deadline order, so it mostly sent the chunks of reads that were about to be dropped. The decision now precedes the first request, and uses the backlogs that the fetch planner already estimates. *Simulated*, one run each unless stated:

| Design | A sole holder at four times its uplink, of a possible 50 | 60 uneven peers with 75 MB/s: MB/s in time of 81 offered | Of 168 offered |
| --- | --- | --- | --- |
| Check after 0.5 s | 21 | 58 | 63 |
| Predicted to need over half of its time | At least 35 | 58 | 66 |
| Over 0.7 | At least 35 | 60 | 64 |
| Over all of it, and the check after 0.5 s | At least 35 | 59 | 68 |
| **Over all of it** | 48 to 49, in 20 runs | 61 | 62 |

### Searches

Without a current catalog, a lookup or fetch that is slow starts a search of all peers, and a gateway sent up to 20,000 calls a second for those. While it refuses reads, its rounds now run up to 40 times less often. The gain was not measured on processes.

### At the peak rate

The peak is the rate of 64 connections to `09cd1e0f`. It was then offered in an open loop, alternately to both builds. Cells are requests in time a second, in the same runs as [those at three times the peak](../docs/performance.md#overload).

| Load | Offered | `09cd1e0f` | `b2fc85d` |
| --- | --- | --- | --- |
| Reads of 1.5 MB | 567, 618, 560 | 581, **577**, 557 | 551, 618, 562 |
| Reads of 60 kB | 6,536, 6,327, 5,718 | 6,503, **5,611**, **5,417** | 6,280, 6,097, 5,663 |
| Uploads of 8 kB | 1,426, 2,183, 1,845 | 1,425, 1,829, 1,838 | 1,415, 282, 304 |

The five loads ran at once on separate cores, and the peaks of equal runs differed by up to half. The second run of uploads had 4% late.

## What is still missed

At three times the peak, it served 723 to 972 photos, 72 to 76 large uploads, 1,616 to 2,246 small ones, or 4,224 to 4,985 small reads a second in time. The third release served 348 to 400, 4 to 14, 953 to 1,422, and 4,961 to 7,097.

- Small reads cannot both keep their goodput and be refused within 1 s at three times the capacity, because a refusal costs half of a read. Only a balancer can refuse them for less. They keep 67 to 87% of their peak, which is 0 to 40% less than `b2fc85d` serves. That release refuses fewer, and so holds more connections idle.
- Uploads kept 79 to 158% of their peak, under 90% in the three runs with the highest peaks. Those served 72 and 1,616 to 1,716 a second. Refusals took under a tenth of a profile of large uploads; the cause is not known.
- A sudden overload of anything but the CPU is seen only when requests finish slowly. In the FIFO simulation, a tenth of the first 10 s of requests is late.
- A download or a cached large response is paced only at its start, so large photos can be refused while downloads run ahead of their deadlines.
- A waiting read does not start with another of the same file. In `b2fc85d` it did, which gains where a few hundred files take all reads.
