# Making the main job fit on one machine

## Problem

The baseline used 11 cores for 2,000 reads/s and 167 uploads/s, and the target is 40,000 reads/s on 32 cores.
[The first release's runs](first-release-runs.md) have the command, the scaling and the final figures. Unless a row says otherwise, each
figure here is one 15 s run of that job (21:00 to midnight) on real processes. Commit `c59c5bc` has the scheduling
alternatives, selected by the environment variable `HOLDFAST_EXPERIMENT`.

## Roofline

| Resource | Demand | Limit |
| --- | --- | --- |
| Uplinks at night | 290 MB/s after the cache; 655 MB/s without it | 1,030 MB/s if every online peer were saturated |
| Gateway CPU | 40,000 responses at 38 µs (`net/http`), and 290 MB/s through TLS, AES-GCM and SHA-256 | 2.1 cores; measured 10 |
| Peer CPU | 290 MB/s through TLS | 0.3 cores; measured 5.4 |
| Upload syncs | Three copies and two Raft entries | 10,000 to 17,000 syncs/s on this disk, so 2,000 to 3,300 uploads/s without group commit |

The CPU limits assume busy processes with warm caches. Here 600 processes each wake about 40 times a second, and a wakeup
costs far more than the bytes. We remain 5 times above the gateway's limit and 18 times above the peers'. The gateway's profile
is flat: socket writes 14%, the scheduler 11%, allocation 8%, choosing holders 3%.

## CPU

`perf` showed that a peer spent 14% of its time in the runtime's monitor thread, 11% in futex calls and 14% in the scheduler.

| Change | Own gain |
| --- | --- |
| One processor for each peer, instead of two | Peers 7.7 to 5.5 cores |
| Raw system calls for sockets and for cached pack reads (`preadv2` with `RWF_NOWAIT`), which do not wake the monitor thread; recycled buffers; one write for a small extent; fewer `statfs` calls | Peers 11.5–12.4 to 7.7 cores together, with more peers online in the first figure. Not measured separately. |
| Eight processors for each server, instead of 32 | 3,504 misses to none, and p99 663 to 32 ms. All misses were in the first hour, with empty caches. |
| Arriving bytes count as an answer to a probe | 2,406 probes to 53–64 in the first 7 s |
| Copy reports every 200 ms instead of 20 ms; a heap ballast for coordinators | Not measured separately |

The raw pack read had a cost. `RWF_NOWAIT` does not wait for data, but the kernel could still wait for the file system,
and the peer then answered nothing until it returned. [link-cost.md](link-cost.md) has the fix.

Wrong guess: the first run of each series on a fresh virtual machine missed 5 to 48% of an hour's reads, and we blamed the
setting under test twice. The host was taking up to 8 cores, and less in each later run. Touching 32 GB of memory before
the series reduced that, so the host's first mapping of guest pages may be one cause. A later series lost 6.6 cores in spite of it.

An overload used to feed itself: lookups slower than 30 ms were repeated on the replicas, and one run had 64,261 such
hedges for 38,778 lookups. With batched lookups, later overloaded runs had 2 to 14 hedges for 100 lookups.

## Stripes

| Stripe | p99, ms | p99.9, ms | Maximum, ms | Fetches |
| --- | --- | --- | --- | --- |
| Always 256 KiB | 32 | 126 | 1,805 | 263,000 |
| **64 to 256 KiB, by uplink** | 27–33 | 82–97 | 373–1,339 | 281,000–284,000 |

The second row covers the four other runs of that series. At a quarter of the scale, p99.9 fell from 97 to 67 ms.
p99 does not change, because a file at that percentile has three chunks and usually one fast holder.

## Hedging

p99, p99.9 and maximum in ms. The last column counts one gateway's hedges in about 73,000 fetches.

| Threshold | Full scale | Quarter scale, 12 hours | Hedges |
| --- | --- | --- | --- |
| None; only silent holders are replaced | 27, 84, 1,339 and 43, 104, 366 | 36, 87, 568 | 0 |
| **95th percentile and half the transfer time; 1 in 16** | 32, 97, 402 | 30, 67, 228 | 501 |
| 80th percentile and a tenth of the transfer time; 1 in 5 | 33, 90, 373 and 37, 89, 671 | 26, 77, 252 | 1,146–1,234 |

The differences in p99 are within the variation between runs. Hedging seems to shorten the longest reads. The aggressive
threshold doubles the duplicates on scarce uplinks for no clear gain, so the threshold stays.

## Sparing the stable peers

The most stable 5% of peers should serve at most 15% of the reads. They served 34% at first, when they held 33% of the bytes.
Placement changed during these runs, so each row gives their share of the stored bytes too.

| Rule | Scale | Stored | Fetches | p99, ms |
| --- | --- | --- | --- | --- |
| Cost up to doubled by served bytes | quarter | 21% | 36% | 9 |
| Up to 40 ms added for holders that served more than the mean | quarter | 22% | 26% | 30 |
| The same with 100 ms | quarter | 22% | 26% | 127 |
| 40 ms added for the 5% with the most uptime | quarter | 13% | 3% | 80 (busy machine) |
| Cost up to doubled by served bytes | full | 15% | 17% | 27 |
| **5 ms added for the 5% with the most uptime** | full | 15% | 8% | 27–32 |

We expected feedback on served bytes to suffice. It cannot: a file's other holders are also well above the average peer, so
equal shares among them still leave the stable peers far above 15%, and the reads move to slow uplinks. The coordinators
already know each peer's uptime, and a lookup now carries one bit for each holder. The stable peers still serve 15 to 20% of
the bytes, because large stripes need their uplinks.

## Closing a volume when a holder is late

Each upload now names the peers that are not answering the gateway's probes. The leader closes an open volume that gained a
late holder, and draws up to three holder sets for the next one. It keeps no state about them, so a wrong suspicion only
closes a volume early.

| Completion bytes | Without | With |
| --- | --- | --- |
| Quarter scale, 12 hours | 1.06 MB | 0.12–0.43 MB (five runs) |
| Full scale, 3 hours | 0.31 MB | 0.03–0.36 MB (five runs in one series) |

Three hours have too few silent departures of open volumes' holders to show the gain.

## Uploads

A 16 KiB upload at target 3 costs 1.2 ms of CPU: 0.56 on the peers (a quarter of it in fsync), 0.39 on the gateway and 0.26 on
the coordinator. Eight cores allow 6,600 a second. With 64 connections, 1.8 cores stay idle, because each upload waits for
three syncs in sequence: intent, copies, commit. With 256 connections, batches grow and the cost falls to 0.88 ms.
Writing the copies during the intent's sync would remove a step, but the intent is what bounds the number of copies.
Writing a pack's watermark less often would save a page in each sync, but would weaken the detection of a restored file.
We tried neither.

When 4,096 uploads were writing in the background, a new one used to cancel its own writes, including those to healthy
peers. It now cancels the oldest upload, which waits only for slow ones. This change was not measured.

## Very slow uplinks

A run on many machines scaled files and uplinks both by 1/366, kept the deadlines of the full-size files, and missed 9% of the reads.
We reproduced that with 400 peers, 533 reads/s and uplinks from 1.7 kB/s. Our guess was that probes used up the uplinks: bytes
arrive in bursts that are far more than 25 ms apart. A peer is now probed only after the time in which it could have sent 2 KiB.
That cut the probes from 9,412 to 578 in 7 s, but not the misses: 499 and 490 in the first three hours, about 3%.

[Uplink scheduling](uplink-scheduling.md) later found the cause. What we knew then: at that scale a 64 KiB chunk stands for 24 MB, so files are not striped, and a small response can wait many
seconds behind a large one on the same uplink. Real files would be cut 366 times finer, but we have not shown that this removes the misses.

## An earlier comparison with the baseline, on a quieter host

It missed no read in three runs. The comparison at `ddcd745`, below, fell behind in one of three, so this one alone
would overstate the margin.

| | `baseline` | Current | Target |
| --- | --- | --- | --- |
| Worst hour's miss rate | 2.6 to 14.5% | 0 | 0.01% |
| Misses in 1 million reads | 5,284 to 104,477 | 0 | |
| p50, ms | 55 to 143 | 0.8 to 0.9 | |
| p99, ms | 529 to 1,101 | 29 to 31 | |
| p99.9, ms | 1,037 to 1,480 | 96 to 101 | |
| p99 of the evening hour over that of 20:00 | | 1.5 to 1.8 | 2 |
| p99 of the worst hour over that of 20:00 | | 1.8 to 2.05 | 2 |
| Upload p50 and p99, ms | 102 to 239; 473 to 967 | 7 to 8; 16 to 19 | |
| Uploads refused, violations, unreachable files | 0 | 0 | |
| Repair bytes | 0 | 0 | |
| Completion bytes | 0.4 to 2.2 MB | 0.02 to 0.26 MB | |
| Copies per file | 7.99 | 8.00 | |
| Fetches served by the most stable 5% of peers | Not measured | 9 to 11% (16 to 20% of the bytes) | 15% |
| Cores of the peers | 11.5 to 12.4 | 5.3 to 5.5 | |

## Variants, failures and uploads at `ddcd745`

### Variants

Each row is one run of three or four trace hours. "Taken" is the number of cores that the host withheld from the machine.

| Flags | Taken | Reads/s in time | Worst hour's miss rate | p50, p99 and p99.9, ms |
| --- | --- | --- | --- | --- |
| `--peer-delay 40ms` (commit `fb7106c`) | 0 | 39,945 | 0 | 11, 165, 287 |
| `--peer-delay 40ms` | 6.6 | 36,460 | 22% | 141, 1,080, 1,531 |
| `--zipf 0 --gateway-cache-bytes 0 --read-rate 30000` | 1.3 | 29,920 | 0.015% | 29, 458, 729 |
| `--zipf 0 --gateway-cache-bytes 0` (commit `e0b6c0a`) | 1.0 | 36,913 | 12% | 135, 1,087, 1,465 |

The uniform scan misses the target: the machine runs out of CPU near 30,000 uncached reads/s. The delay costs the peers about 3.5 more cores.
With files and uplinks both at 1/366, and the deadlines of full-size files, 400 peers miss 6% of the worst hour's reads; the
[journal](#very-slow-uplinks) has what is known about the cause.

This ran with `--partition-cache=false`. Each fault lasts 4 s, so the heartbeats never detect the paused peers. The target is no failure and a p99.9 below 500 ms.
[Lab](../internal/lab/README.md#faults) says how reads are counted.

| Fault | Reads | Failed | p99, ms | p99.9, ms | Maximum, ms | p99.9 in the recovery, ms |
| --- | --- | --- | --- | --- | --- | --- |
| None | 183,547 | 0 | 21 | 67 | 439 | 60 |
| 218 of 656 peers paused | 195,152 | 0 | 117 | 311 | 2,605 | 74 |
| Shard leader killed | 191,363 | 0 | 21 | 65 | 451 | 71 |
| One of three gateways killed | 192,270 | 0 | 144 | 228 | 290 | 67 |

No read was left out for lack of a reachable holder, and 26 were correct but late. Two earlier runs met the target for paused peers
and for the leader, but not for the gateway: 0.7% of the reads overflowed the generator with three gateways, and 1.4% with two.
The host took about 2 cores in both.

### Uploads

```sh
taskset -c 8-31 holdfast-lab throughput --server-cpus 0-7 --workloads put-small --duration 6s \
    --systems holdfast-target-3,holdfast,seaweedfs
```

Uploads of 16 KiB per second, with all server processes on 8 cores. Holdfast syncs three copies before it answers, and SeaweedFS's S3 gateway syncs none.

| Run | Connections | Holdfast, target 3 | Holdfast, target 8 | SeaweedFS S3 | Ratio at target 3 |
| --- | --- | --- | --- | --- | --- |
| Idle host | 64 | 5,421 (4,185 through S3) | 3,190, in another run | 2,954 | 1.8 (1.4) |
| Idle host | 256 | 7,615 | | | |
| Busy host | 64 | 1,900 | 1,389 | 1,953 | 1.0 |
| Busy host | 256 | 4,029 | | 2,352 | 1.7 |

The target, a ratio of 2, is missed. Each upload waits for three syncs in sequence, so a busy host slows Holdfast more than SeaweedFS.

## The comparison with the baseline at `ddcd745`

The tag `baseline` and the current version ran alternately, both with `GOMAXPROCS=8`. Cells give the three runs in order. The host
withheld CPU time from the machine, most of it in the first pair.

| | `baseline` | Current | Target |
| --- | --- | --- | --- |
| Cores withheld, mean | 4.6, 3.9, 2.3 | 3.7, 3.1, 0.4 | |
| Worst hour's miss rate | 33%, 41%, 13% | **23%**, 0, 0 | 0.01% |
| Misses in 998,735 reads | 273,948; 286,860; 89,314 | 48,075; 0; 0 | |
| p50, ms | 246, 265, 119 | 1.9, 1.4, 0.9 | |
| p99, ms | 1,331; 1,426; 1,102 | 1,053; 38; 33 | |
| p99.9, ms | 1,868; 2,020; 1,519 | 1,649; 97; 115 | |
| p99 of the worst hour over that of 20:00 | | **47**, 1.0, 1.8 | 2 |
| Upload p50, ms | 271, 292, 213 | 13, 13, 8 | |
| Uploads refused, violations, unreachable files, repair bytes | 0 | 0 | |
| Completion bytes, MB | 0.9, 2.1, 0.5 | 0.3, 0.5, 0.01 | |
| Copies per file | 7.99 | 8.00 | |

Nine in ten misses are reads that the generator could not send, because 8,000 were already in flight. **The margin is thin, and
nothing sheds load:** the first current run had a p99 under 40 ms for three hours, and then fell behind until its end.

On a quiet host the gateways use 10 cores, the peers 5.4 (12 at `baseline`), the coordinators 3 and the generator 3. A peer's
proportional set size is 6 MB. The most stable 5% of peers serve 9 to 11% of the fetches, and 16 to 20% of the bytes.

## Release measurements

Each row is three alternating pairs of runs on an idle 32-vCPU machine. [The first release's runs](first-release-runs.md) have the second.

| Candidate | Its worst hour | Its p99, ms; over that of 20:00 | The baseline's worst hour | The baseline's p99, ms |
| --- | --- | --- | --- | --- |
| `cc79b39` | 0, 0, 0 | 50, 35, 37; 2.04, 1.6, 1.5 | 33%, 0, 4.1% | 1,219; 152; 1,008 |
| `1c29145` | 0, 0, 0 | 36, 35, 33; 1.7, 1.6, 1.9 | 41%, 0, 0.0005% | 1,258; 281; 327 |

The baseline needs nearly the whole machine, so its miss rate follows what the host withholds. Its two worst runs lost 1.7 and 3.3 cores, and no run of the candidates
lost more than 0.4, so the miss rates overstate the difference. The 29 to 31% less CPU time and the latencies of the other runs are the fairer comparison.

Killing a gateway failed 0, 0 and 187 reads at `1c29145`, and 749, 0 and 0 at `f4870b4` in alternation. Each failing run was its commit's run with the most withheld CPU. That the two
remaining gateways refused reads for lack of CPU is a guess.

Against the rivals, the medians of `cc79b39` were 6 to 10% below those of `f4870b4` for uncached HTTP reads and for uploads at `--target 3`. SeaweedFS's own medians were 5 to 12% lower in the
same runs, so the cost of the route monitor could not be separated from noise.
