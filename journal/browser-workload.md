# Measuring browsers, busy gateways and failures

## Problem

The main job met its target only with [plain HTTP clients](plain-http-runs.md), mostly idle gateways and no failure. Real visitors open galleries
over HTTP/2, Safari asks for a whole video in one range, and servers fail at the peak. [The workload](../internal/lab/reference/README.md) now has all of that.

## Choices

| Question | Choice | Why |
| --- | --- | --- |
| Pages | Of a fifth of the photo arrivals, one in 60 becomes a page and the others are dropped | The read rate and the popularity stay as they were. Distinct photos within a page would have flattened the top ranks. |
| Connections | A pool of visitors, each closed with a fixed probability after a request | A visitor's reads are sequential, so no unrelated reads look like a page to the gateway. |
| Client addresses | One loopback address for each visitor | Gateways share capacity by address. |
| Placement | Eight uploads, three trace hours apart | Continuous churn at the preload's speed would be a day in 30 s, with most transfers cut by departures. Using all of the day's members at once would give placement a choice that it never has. |
| The worst hour | The failures occur in every measured hour | Which hour is worst is known only afterwards. |
| A truncated body | Excused only if that gateway had its fault during the request | Before, it was excused for the whole phase, which with a kill in every run would exempt a sixth of the reads. |
| Caps | Budgets start 80% spent | They run in real time. A fresh one is 6 to 31 GB, and a peer sends about 0.2 GB in a run, so the variant would have changed only placement. |
| Gateways' load | Six gateways with one core each | That is 65 to 79% busy at `b2fc85d`'s cost. Killing one also removes its core. |
| Restarts between phases | Only the cache is deleted | Gateways now hold the catalog's log stores. |

Two mistakes of the lab itself: it dropped the counters of the killed gateway, which raised the byte hit rate from about 0.55 to 0.60. And when a kill came between a body's
last byte and the end of its stream, it asked for an empty remainder and counted the 416 as a miss. Both were fixed before the final runs.

## Following the misses

One 32-core virtual machine, 300 members, 4,000 files and seed 2 unless stated. Each row is one run of real processes with emulated links.

| Commit, uplinks | Misses in each hour | Photos' p99 in the last hour, s | What the misses were |
| --- | --- | --- | --- |
| `b2fc85d`, tiered | 27 and 15 of 19,700 | 1.59 | 19 Safari; 14 refused by the admission queue, 9 of them in galleries; 9 late photos |
| `b2fc85d`, slow | 13 and 11 | 1.74 | 22 Safari, 2 late photos at a kill |
| `dd6c8c2e` (streams), tiered | 2 and 5 | 1.29 | Photos of 10 to 260 kB, each with a fast holder that had room; 2 at a kill |
| `dd6c8c2e`, slow | 0 and 1 | 1.73 | A download of 8 MB, whose holders were mostly over 80% used |
| `f226334d` (admission by bytes), tiered | 10 of 35,678 | 2.31 | Small photos, without a fault |
| The same, slow, 10,000 files, seed 3 | 0 of 34,710 | 1.82 | |
| The same, tiered, seed 4, four gateways with two cores, 54% busy | 1 of 36,607 | 1.22 | The lab's 416 |

Our first guess for the small photos was that they queued behind a gallery or a download on a busy core. So the report got each gateway's CPU usage during each miss.
The cores were indeed full, but **one gateway was 9 to 24% busy meanwhile**. It was neither an entry nor an owner, which is the effect of [`slow_gateway`](slow-gateways.md).
That test was designed with gateways far below their capacity. At 70%, a burst delays a gateway by 40 ms for 0.3 s often enough to reach the longer exclusions.

A gateway now is not slow if its own process used three quarters of its processors during the late round. One that is stopped, starved by other processes or behind a slow link uses little, and is found as before.
We rejected, by reasoning, a higher threshold, which delays every detection, and short exclusions without a backoff, each of which moves a sixth of the blocks to owners that have not cached them.

| Checks that a gateway without a fault failed with `slow_gateway` | Runs |
| --- | --- |
| `b2fc85d`, capped variant, 45 s | 15, 5, 9 |
| `bf7178ff`, which has the change; the same | 0, 0, 0 |
| The same commit without the change, tiered, 85 s | 1, and no miss |

So false exclusions were common, and are gone. That they caused the 10 misses is an inference: that run did not record the checks, and the one run without the change did not repeat it.
Its host was also quieter: the vCPUs waited 5 s in total, against 78 s.

Admission by bytes loaded 16 MiB of a page at a time, which raised the p99 of gallery photos from `b2fc85d`'s 1.8 to 2.0 s to 2.3 to 3.8 s. Since `d3aff9b3` the window grows for a visitor that keeps up.

## The final runs

[The main job](browser-runs.md#results-at-cfd084f0) has the figures. Twelve runs at full size need 50 minutes, so they had 4,000 files and an hour of 45 s. The one run with 10,000 files
took 251 s, with the peers divided between memory and an 80 GB disk.

**The photos' p99 missed its target**, half of `b2fc85d`'s, and is up to 25% higher than that. Single photos did not change (0.75 to 1.32 s against 0.75 to 1.31 s). Their p99 rises with slow uplinks and
hardly falls with a 20% cache, so we take it for the transfer of the largest uncached photos over home links. No read was traced, and no change to the fetch was tried.
Gallery photos take 1.1 to 2.7 s against 0.9 to 1.8 s, even with the growing window. The likely causes are that window and the admission of a page's reads in turns on one core.

The miss rate's gain over `b2fc85d` is almost wholly streaming: 40 of its 41 misses were Safari's. The new preload is no gain of the product, and both builds had it.
The rival's host was busier than the others' (its vCPUs waited 225 s in total, against 2 to 9 s), and took 3 to 6% of its gateways' time.
