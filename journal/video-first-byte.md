# Why video downloads started later than in the third release

**Problem.** With capped volunteers, a video download's median first byte took 2.9, 3.6 and 10.3 s, against 0.2, 0.9 and 1.5 s for `b2fc85d` ([runs](browser-runs.md#results-at-51a8eebd)).
Earlier and longer runs had 0.5 to 0.8 s against 0.3 to 0.7 s.

**Result.** No slower fetch was found, and nothing was changed. A download starts after 0.05 s if its video is on the gateways' disks, and otherwise after the whole fetch. In those short runs about half
of the downloads were of each kind, so a few of them moved the median by seconds. The third release fetched the whole video for each Safari player, and kept it for two minutes.
Its players waited 7 to 19 s for that, and the later downloads profited.

## The same requests in a model

The model replays each seed's requests. A video is ready after its size at 3 MB/s, from its first whole request, and is never evicted. Only Safari's whole requests differ between the columns.

| Seed and duration | Downloads | Ready at once, with and without Safari's | Median, with and without | Measured, third release and Holdfast |
| --- | --- | --- | --- | --- |
| 41, 21 s | 45 | 21, 19 | 0.3, 2.2 s | 0.2, 2.9 s |
| 42, 21 s | 32 | 14, 12 | 1.9, 3.0 s | 0.9, 3.6 s |
| 43, 21 s | 38 | 18, 15 | 1.9, 3.2 s | 1.5, 10.3 s |
| 2, 3 and 4, 45 s | 87 to 109 | 65 to 74%, 61 to 72% | 0, 0 | 0.3 to 0.7, 0.5 to 0.8 s |

At 6 MB/s every median is 0. The model does not reach the 10.3 s; slow holders of one popular video could, as below.

## Real processes

The reference workload ran with 60 members, slow uplinks, 30% capped, three gateways and 320 files, of which eight were videos of 9 to 80 MB. Four shared cores carried it, on a busy machine.

| Measurement | Third release | Holdfast |
| --- | --- | --- |
| Median first byte, seeds 41 and 42 | 1.8, 0.08 s | 2.5, 3.3 s |
| The same clusters without Safari's players | 2.7, 1.2 s | 2.2, 6.4 s |
| Median rate of the 25 downloads that waited over 1 s in both | 3.7 MB/s | 3.8 MB/s |
| Seed 42 without Safari, on new clusters, with a cache of 20% and of 35% | 4.1, 0.09 s | 8.1, 0.10 s |
| The first fetch of seed 42's popular video, twice on further new clusters | Over 21 s, 21 s | 9.7, 10.0 s |

Pair by pair, Holdfast's median wait among those 25 was 1.12 times as long.

**Wrong guess.** Seed 42 was slower with Holdfast on two clusters in a row, which looked like a fault of the cache's policy or a refused first download. Neither showed, and the third pair of clusters reversed the order.
The phases of one cluster agree, so the likely cause is where its copies were placed. Compare this median only over many clusters.
