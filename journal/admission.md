# Admission by bytes in flight

[Overload](../internal/gateway/admission/README.md) describes the result. It replaces the four mechanisms of the [first design](overload.md).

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

## What is still missed

[Overload](#results-at-46206184) has the figures.

- Requests of a few kB cannot keep 90% at three times the capacity while a refusal costs a sixth of an upload, or nearly a whole hit. Names and locations are resolved before the admission,
  which needs the size. Refusing before them, or at the balancer, is untried.
- Near its capacity, a gateway serves fewer small reads than `b2fc85d`, and 13% fewer photos. For photos we suspect that a queue let more reads share a fetch. Neither cause is confirmed.
- *Simulated:* a sole holder that is asked for four times its uplink serves 21 reads in time, of a possible 50. The earlier uplink gate served 50 to 53, and this design without early drops 0.
  The test's bound was first lowered from 35 to 15; a model's review restored 35 as an expected failure.
- Uploads of 1.5 MB keep 65 to 88% of their peak. The cause was not examined.
- A sudden overload of anything but the CPU is seen only when requests finish slowly. In the FIFO simulation, a tenth of the first 10 s of requests is late.
- A download or a cached large response is paced only at its start.

## Results at 46206184

Real processes on a 32-vCPU AMD EPYC virtual machine, at `46206184`, alternating with the third release. Cells are the ranges of three runs. Every body was checked, and none was wrong.
Each load is open-loop and without retries, and is measured for 20 s after its first 6 s. Shares are of the offered requests.

| Load | Highest rate served below it | Offered | In time, per second | Late or no answer | Refused after over 1 s | Peak memory, MB |
| --- | --- | --- | --- | --- | --- | --- |
| Reference workload | 193–212 | 710 | **422–448** | 0.05–0.08% | Not measured | Not measured |
| The third release | 188–215 | | 276–347 | 21–33% | | |
| Reads of 1.5 MB | 507–530 | 1,800 | **591–628** | 0 | 0–0.4% | 260 |
| The third release | 598–600 | | 166–250 | 85–90% | 1% | 830–850 |
| Uploads of 1.5 MB | 75 | 180 | **49–66** | 0 | 0 | 480–710 |
| The third release | 28–75 | | 2–9 | 18–23% | 24–44% | 1,270–1,360 |
| Uploads of 8 kB | 1,900 | 4,800 | **603–1,039** | 0–0.2% | 0 | 370–400 |
| The third release | 396–1,900 | | 0–511 | 6–17% | 0–36% | 390–650 |
| Reads of 60 kB | 3,442–4,970 | 16,500 | 4,459–4,596 | 63–64% | 4% | 890–970 |
| The third release | 5,473–5,806 | | **5,610–6,673** | 53–59% | 6–8% | 720–760 |

The target is 90% of the peak, under 1% late, and the rest refused within 1 s. Reads of photos meet it. Uploads miss its goodput, and small reads all of it: they cost little more than a refusal.
In the first 6 s of the overload, 13% of the large uploads were refused after over 1 s.

The first load is `holdfast-lab reference --members 60 --files 400 --gateways 2 --phase steady,duration=10s,reads=3 --phase steady,duration=20s,reads=9` on six cores. It added 23 to 26 ms to the households'
delay at p95, and the third release 29 to 34 ms. The others use one gateway on one core, with 64 MB of caches, plain HTTP/1.1 and 16 peers without limits. Their generator, which is not in this repository,
has at most 7,500 open requests, and counts the others as unanswered. The highest rates are the best of two tried for 6 s each, so those of the uploads are lower bounds.
