# The slowest photos

Code: `internal/protocol/link/deadline.go` and `internal/gateway/fetch`.

## Problem

Photos had a p99 of 0.8 to 1.5 s in the main job, and the target was half of the third release's 0.9 to 1.1 s. No read had been traced.

## Method

| Kind | What ran |
| --- | --- |
| Full | The reference workload with 300 members, 3,000 files and 6 gateways, for 21 s, on an otherwise idle virtual machine with 32 cores |
| Small | 100 members and 620 files on 6 cores of a busy machine. Variants were consecutive phases of one cluster, with the same requests. Equal phases differed by up to 17% in p99. |
| Model | The real `fetch` and `health` packages in virtual time, on holders and sizes from the small runs. Peers were modelled: pacing, the order of responses, and TCP's window with its restart after idleness. |

Clients, gateways and peers of the real runs logged every read, fetch and request, through a patch that is not in the repository.

## Causes

Means of the slowest 2% of the photos, in three full runs before any change. Cells give single photos, and then those in galleries.

| | Tiered uplinks, seed 2 | Slow, seed 3 | Slow, seed 5 |
| --- | --- | --- | --- |
| Count; all were fetched from holders | 105; 51 | 97; 65 | 128; 25 |
| Size, MB | 1.9; 2.1 | 2.3; 2.0 | 2.4; 2.2 |
| Holders' summed uplinks, median, Mbit/s | 280; 300 | 154; 182 | 170; 154 |
| Latency, ms | 847; 878 | 1,134; 1,182 | 1,814; 1,731 |
| Connection, name and lookup | 17; 42 | 34; 45 | 43; 51 |
| Admission and the page's window | 0; 94 | 4; 146 | 0; 68 |
| **Fetch** | 822; 728 | 1,079; 977 | 1,834; 1,620 |
| Its floor on idle uplinks | 141; 130 | 197; 173 | 206; 207 |
| The same with slow start | 305; 300 | 398; 352 | 407; 418 |
| Reads that opened a data link; that had the hop | 31; 12 | 19; 21 | 24; 25 |
| Reads near the gateway's kill or return, which is a third of the time | 42% | 30% | 34% |
| p99 of all photos, ms | 792 | 1,032 | 1,601 |
| The same if each took its floor; with slow start | 160; 397 | 218; 459 | 230; 516 |

A fetch that another read had started can be longer than the read. The floor with slow start is one round trip, and then windows that double from 14 kB on every online holder at once.
**It is as high as the target.** So only idle holders could meet the target, and the busy ones are 60 to 90% used.

The peers' logs divide the time of a fetch's last request. For photos above 1.5 MB in a small run, the slowest quarter of the fetches took 849 ms:

| Before the request; round trip | **Behind photos, its own included** | Behind downloads | Waiting for TCP's window | In the kernel |
| --- | --- | --- | --- | --- |
| 178; 70 | **466** | 13 | 82 | 36 |

With the earliest deadline first and 2 s for each MB, a photo of 3 MB waits for every smaller one that arrives in the next seconds. That minimizes misses, but the p99 consists of large photos.

## Order on the uplink

A request now also has a *target*: 1 s after its fetch began, plus 0.15 s for each MB. Cells are the p98 of the fetches in the model, which corresponds to the photos' p99, with slow uplinks.

| Order | Normal load | Twice that | Misses at 2.6 times |
| --- | --- | --- | --- |
| By deadline | 1,001 ms | 1,724 ms | 0 |
| The gateway sends the target as the deadline for 0.8 s | 733 | | 132 |
| By target | 723 | 1,080 | 1,315 |
| By target if the queue is under 0.5 s at the request's arrival | 746 | 2,005 | 0 |
| A blend of both that depends on the queue | 741 | 1,186 | 5 |
| By target, but first those that are due within 1 s | 729 | 1,101 | 1 |
| **The same with 1.3 to 1.6 s** | 700 | | 0 |

The first row has the earlier constants of the fetch, and rows 3 to 7 the new ones. The last rule needs no estimate of the queue or the rate, and without targets it is the earlier order, so releases can be mixed.
Small photos pay little: in the model, the p99 of those under 300 kB stayed at 0.33 to 0.35 s.

Players first had no target for their read-ahead, and then that of a photo. Their slowest first byte rose from 0.4 to 1.1 s in both cases, because Safari's first request, of two bytes, starts a read-ahead that its second one joins.
The read-ahead's target therefore lacks the 1 s.

## Each change by itself

| Change | Model: slow; tiered uplinks | Small run, seed 1 | Kept |
| --- | --- | --- | --- |
| Targets | −27%; −14% | 806 to 704 ms | Yes |
| Rate samples last 5 or 10 s instead of 1 | −8%; −4% | With the next two, 708 ms | Yes: TCP's window limits a link for longer than a queue does |
| A window of one latency plus 0.1 s, instead of two | −7%; 0% | | No: in 7 of 50 simulations of a fivefold overload, a light client lost a photo of 3 MB. With two, none of 50 did; undoing other constants did not help. The small runs above include it. |
| Requests for 0.12 s of a holder's rate instead of 0.06 | +2%; +1% | 17% more bytes in a request | Yes, for the gateways' CPU time |
| Hedges add a 32nd to the bytes instead of a 16th | +3%; +3% | | Yes: targets had doubled the hedges in an overload, and so the misses at 2.8 times the load (994 against 497; now 517) |
| The planner models slow start | −5%; −6 to −10% | 764 and 687 ms | No |
| Unlimited hedges | −6%; −1%, for 3 to 7% more bytes | | No |
| A moving average of each holder's queue | 0 to −9% | | No: a large archive's gateway hears from a peer once a minute |
| Two connections for each link | +2%; +1% | | No: each is idle for longer |
| No price for stable peers; no limit on a page's window; no estimate of TCP's window at the peer | 0% | No change. The last raised households' delay by 1 to 4 ms. | No |
| BBR on the peers' sockets | | 623 ms | No: only Linux has it, and only if root has loaded its module. The lab would overstate the gain. |
| No TCP window at all, as a bound | −45%; −61% | | |

## Result

**The target is missed.** The gateways before and after ran as consecutive phases of one cluster with new peers. All these runs had the window of one latency, which was then undone.

| Run | Photos' p99 before, ms | After |
| --- | --- | --- |
| Small, slow uplinks, seed 1, on which the constants were chosen | 806 | 708 |
| Small, slow, seed 6, without churn; read-ahead had the target of a photo | 1,870 | 1,565; 1,509 with the earlier hedges |
| Small, slow, seed 6, an evening | 2,517; 2,753 | 2,505; 2,527 |
| Small, tiered, seed 7, an evening | 1,121; 1,071 | 1,015; 1,014 |
| The same, single photos only | 780; 768 | **823; 824** |
| Full, with 1,800 files for 12 s, seeds 2, 3 and 4; the fetch alone | 903; 953; 964 | **971**; 889; 947 |

So real runs gained 0 to 16%, and **at full size no gain in p99 is shown**, where the model had promised 14 to 27%. There, a request had 17 to 32% more bytes, and hedged bytes fell from 6 to 8% to 3 to 4%.
Households' p95 delay was 13, 16 and 21 ms, against 11, 18 and 15. Separate clusters are no comparison: their placements differ, and seed 6 then gave 1,706 ms before and 1,967 after.

The full runs give only the fetch because both builds missed 77 to 209 of about 4,500 reads in them, through [a stall of reads by name](bugs/leases-after-a-quick-return.md).

## What remains

- Where the holders of the popular files are saturated, no order helps. In a small evening with seed 6, the 17 peers with the most files sent 62 to 89% of their links' rates, and the p99 fell only from 2.5 and 2.8 s to 2.5 s.
- TCP's window is the largest cause on idle uplinks. A transport with its own congestion control, which remembers the capacity that the peer has measured, could remove it. That was not built.
