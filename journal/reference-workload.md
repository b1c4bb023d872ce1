# Measuring with full-size files over home links

The main job met its target with files of a few KiB, uplink limits inside the peer, and no network. That hid both scarce resources.
`holdfast-lab reference` ([manual](../internal/lab/reference/README.md)) replaces that measurement. Its workload and its definition of a miss were fixed before the new read path first ran on it.

## Choices

| Question | Choice | Why |
| --- | --- | --- |
| Links | A namespace and two TUN devices for each home, with the queue in user space | The test kernels lack netem, and a proxy above TCP has no slow start, loss recovery or modem queue. |
| Cost of a packet | Keep segmentation offload | The preload's 120 GB would be 83 million packets. |
| Loss | Cut the lost segment out of its burst | The first version dropped whole bursts, which turns 0.5% into 20% for 45 segments. |
| Sizes and ranks | Evenly spaced quantiles, shuffled under a bound on the mean bytes per read | The top rank has 6% of the reads; a 1 GB video there would be 25 GB/s. Over 20 seeds the expected mean is within 5% of 1.5 MB. |
| Requests | Independent draws | An evenly spaced sequence has periodic reuse, which would distort caches. The offered rate therefore varied from 478 to 604 MB/s between periods. |
| A player's miss | The deadline of the bytes that it watches | A deadline for each response would depend on how the system shortens ranges. |
| Bytes between gateways | nftables counters | They need nothing from the release. They gave 0.86 where the gateways' own payload counters gave 0.83. |
| Byte hit rate | From the bytes fetched | `X-Cache` describes one gateway: it said 0.19 when only 0.46 of each byte came from peers. |
| Uplinks known to placement | What peers measure in 15 idle seconds | Importing the true rates would give the policy an oracle. |
| Volumes | 16 MiB | At 256 MiB, 15 GB fills only 60 volumes. |
| Load generator | A new one, sharing content, arrivals and histograms with `load` | `load` is built for many tiny reads by hash; it has no ranges, cancellation or client library. |

## The preload

Preloading e21b538 with 10,000 files, on 8 gateways:

| Links during the preload | Result |
| --- | --- |
| Unlimited downlinks | Stopped after 150 s. The machines' virtual network spent more CPU on 1500-byte packets than the gateways used. |
| Also 64 KB packets on downlinks | Twice the rate, but 187 s: a few parts in flight limit a 1.3 GB video to about 10 MB/s. |
| Also no round trip | 85 s. Two minutes later, peers were still completing 151 files over their slow uplinks. |

The last step removes the uplink limits once every file is acknowledged, then restores what peers had measured and restarts them.
That ran at full size only with the new read path: 47 s of uploads and 9 s of completion.

## First results

One run each, seed 1: 300 members with slow uplinks, 10,000 files, a 5% cache, plain clients, and 32 virtual machines with 126 cores.
All nodes were real processes. Links were emulated, and trace time ran 60 times faster.

| | e21b538, 22:00 to 24:00 | e21b538, ample links, no churn | bdfdbb6, 22:00 to 23:00 |
| --- | --- | --- | --- |
| Misses | 3,419 of 23,996, then 4,050 of 23,954 | 0 of 7,914 | 4 of 23,819 |
| Photo p50, p99 | 53 ms, 44 s in the first hour | 73 ms, 476 ms | 92 ms, 1.5 s |
| Players' time stalled | 65% | 0 | 0.12% |
| Household delay p95 | 471 ms | | 17 ms |
| Bytes between gateways | 1.02 | 1.17 | 0.86 |
| Gateway CPU seconds per GB | 15.5 | 10.7 | 11.6 |

The control shows that the misses come from the links and not from the test bed. The e21b538 run began with the 151 incomplete files.

## Biases

- Failure detection takes real time, so a read meets 60 times as many undetected departures as it would in the archive.
- A large video's deadline is longer than a phase. Such downloads are reported as unfinished (101 and 30 in the two evenings), so the miss rate says little about them.
- All files are placed at one time of day, hours before they are read, so no holder has yet left for good.
- CPU times come from noisy virtual machines, and compare only within one set of them.
