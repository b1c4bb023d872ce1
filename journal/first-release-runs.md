# Runs of the first release

These were the manual's figures at `e21b538`, where "current" means that commit or an earlier one. Most used files of a few KiB, which hid both the
uplinks and the gateways' network: on the [reference workload](plain-http-runs.md) the same code misses 9 to 26% of the reads.

## The main job with 16 KiB files

The main job is to serve verified reads, with uploads running, through the evening in which a fifth of the peers leave.
A read misses if it fails or takes longer than 1 s plus 2 s per MB. The target is 1 miss in 10,000 in the worst hour.

All figures come from real processes on one otherwise idle 32-vCPU AMD EPYC virtual machine, with verification, encryption
and fsync on. Ranges cover three runs, and other figures are from one run. [Scale](../docs/performance.md#scale) has the runs on many machines.

### Command

```sh
holdfast-lab benchmark --trace synthetic-evening --peers 1000 --warmup-days 7.8333 --hours 5 --read-rate 40000 \
    --upload-rate 167 --coordinators 3 --uplink-scale 0.33 --max-in-flight 8000 --disk-scans 0
```

`synthetic-evening` is a generated [trace](../internal/lab/trace/README.md#named-traces) that is not in the repository. The run needs a limit of 20,000 open files.

| Quantity | In the run | Relation to the archive |
| --- | --- | --- |
| Peers | 1,000 members; 655 online at 21:00 and 428 at midnight | They carry the load of 30,000. |
| Requests | 40,000 reads/s (Zipf 0.9) and 167 uploads/s | Not scaled |
| Files | 20,000 at the start, log-normal with a mean of 16 KiB | 1/92 of the archive's mean size |
| Uplinks | 0.33 of the trace's 5 to 500 Mbit/s | 30/92, so the demand per unit of uplink is the archive's |
| Deadlines | Those of the scaled files | A transfer takes 1/30 of its real time, so there is more room for queues than in the archive. |
| Time | 20:00 to 01:00 in 25 s; 200,000 reads in each hour | Detecting a silent departure takes 9 trace minutes. |
| Servers | Two gateways with 16 MiB of cache each, empty at the start; three coordinators | 55 to 56% of the reads hit the cache. |

### Results

The `baseline` (commit `5713c71`) and the current version ran alternately, both with `GOMAXPROCS=8`. Cells give the three runs in order.

| | `baseline` | Current | Target |
| --- | --- | --- | --- |
| Cores that the host withheld, mean | 3.3, 0, 0 | 0.4, 0.1, 0 | |
| Worst hour's miss rate | 41%, 0, 0.0005% | 0, 0, 0 | 0.01% |
| Misses in 998,735 reads | 203,710; 0; 1 | 0; 0; 0 | |
| p50, ms | 210, 17, 9 | 0.8, 0.7, 0.7 | |
| p99, ms | 1,258; 281; 327 | 36; 35; 33 | |
| p99.9, ms | 1,876; 447; 542 | 119; 110; 112 | |
| p99 of the worst hour over that of 20:00 | | 1.7, 1.6, 1.9 | 2 |
| Upload p50, ms | 243, 50, 30 | 8, 7, 7 | |
| CPU seconds of the whole command | 1,141; 1,055; 1,060 | 789; 750; 733 | |
| Uploads refused, violations, unreachable files, repair bytes | 0 | 0 | |
| Completion bytes, MB | 2.4, 2.0, 0.7 | 0.3, 0.2, 0.2 | |
| Bytes written, MB | 553, 555, 555 | 556, 572, 583 | |
| Copies per file | 7.99 to 8.00 | 8.00 | |

The gateways use 8.3 cores, the peers 5.0 and the coordinators 2.1. The most stable 5% of peers serve 8 to 12% of the fetches, and 12 to 18% of the bytes.

**The job needs most of the machine.** Restricted to 16 or 20 cores, three of six runs missed 2 to 7% of the first hour's reads, while caches and
connections were cold, and then recovered. The [journal](overload.md#result) has those runs.

### Variants

| Flags | Reads/s in time | Worst hour's miss rate | p50, ms | p99, ms | p99.9, ms |
| --- | --- | --- | --- | --- | --- |
| `--peer-delay 40ms` | 39,949 | 0, 0, 0 | 1.0–1.2 | 89–100 | 195–227 |
| `--zipf 0 --gateway-cache-bytes 0` | 37,500–38,600 | **11%, 13%, 9%** | 80–105 | 1,043–1,073 | 2,036–2,337 |

The gateways simulate the delay. With it, the worst hour's p99 is 1.6 times that of 20:00.

The uniform scan misses the target. It asks 655 MB/s of uplinks whose [simulated limit](#simulated-uplinks-at-the-archives-peak) is 464 to 596 MB/s at this scale.
It misses up to 1.5% at 20:00, and most after the evening's departures. [Scale](#full-size-files-on-real-uplinks) has runs with full-size files.

### Failures at peak

```sh
holdfast-lab benchmark --trace synthetic-evening --peers 1000 --warmup-days 7.875 --hours 0.0089 --time-scale 1 \
    --read-rate 40000 --upload-rate 167 --coordinators 3 --gateways 3 --uplink-scale 0.33 --max-in-flight 8000 \
    --disk-scans 0 --heartbeat-interval 5s --faults none,pause-peers,kill-leader,kill-gateway
```

Each fault lasts 4 s, so the heartbeats never detect the paused peers. The target is no failure and a p99.9 below 500 ms.
[Lab](../internal/lab/README.md#faults) says how reads are counted. Each cell covers three runs of about 190,000 reads.

| Fault | Failed | p99, ms | p99.9, ms | Maximum, ms | p99.9 in the recovery, ms |
| --- | --- | --- | --- | --- | --- |
| None | 0 | 13–16 | 60–68 | 239–311 | 56–64 |
| 218 of 656 peers paused | 0 | 35–62 | 145–170 | 637–856 | 63–85 |
| Shard leader killed | 0 | 12–18 | 56–73 | 261–345 | 63–75 |
| One of three gateways killed | 0, 0, **187** | 169–212 | 245–392 | 324–699 | 63–79 |

The third run with a killed gateway misses the target. The causes of its failures were not recorded. No read was left out for lack of a reachable holder. A cluster of 500 peers has had a p99.9 of up to 748 ms with a third paused, and one of 250 up to 2.5 s.

## A day with 30,000 peers

### Method

All nodes were real processes on 60 AMD EPYC virtual machines with 4 GiB for each vCPU. Their network was a user-space tunnel that
ran on the same vCPUs, with round trips of about 3 ms. Processor speeds differed by up to a factor of two.

| Machines | vCPUs each | Processes |
| --- | --- | --- |
| 6 | 6 | A coordinator; 8 shards with 3 replicas |
| 16 | 8 | A gateway with a 64 MiB cache; `--partition-cache=false`, except at full demand |
| 8 | 2 | A load generator: in all, 40,000 checked reads/s (Zipf 0.9) and 10,000 uploads/min |
| 30 | 8 | 1,000 peers, each started and ended as the trace says |

| Quantity | In the run | Consequence |
| --- | --- | --- |
| Files | 3 million, with a mean of 4 KiB: 1/366 of the archive's size | Most files are one chunk, and cannot be striped. |
| Deadlines | Those of the full-size files | 1 s plus 2 s for each 2,730 bytes. Gateways scheduled by them only at full demand. |
| Uplinks | 4/366 of the trace's | **Reads ask a quarter as much of each uplink as the archive's would.** |
| Volumes | 64 KiB; 160,000 | A peer holds 43 on average, not 267. |
| Quotas | Not scaled | No disk fills. |
| Time | One day in 300 s, after 7 days of imported history | With 1 s heartbeats, a silent departure goes unnoticed for 14 trace minutes. |

### At a quarter of the demand on uplinks

These figures are from an earlier build. The Skype trace has 1,682 peers, repeated here with shifts of whole days. It was recorded by S. Guha, N. Daswani and R. Jain
("An Experimental Study of the Skype Peer-to-Peer VoIP System", IPTPS 2006); this is a third-party copy with probe failures removed.
Predictions are in parentheses. They come from `holdfast-lab simulate --peers 30000 --shards 8 --bytes-per-peer 1.5GB`, which has a similar
number of volumes, and are averages over the trace's remaining 9 and 17 days.

| | Generated trace | Skype trace, resampled |
| --- | --- | --- |
| Peers online | 13,556 to 21,017; a quarter leave within two evening hours | 13,345 to 16,748 |
| Reads; misses | 12,008,255; 13 | 12,007,989; 0 |
| **Worst-hour miss rate** (target: 0.0001) | **0.000014** | **0** |
| Violations | 0 | 0 |
| Uploads refused (target: 1%) | 0 of 50,169 | 0 of 50,169 |
| Read latency, p50 and p99 | 17 ms, 363 ms | 25 ms, 1,758 ms |
| Cache hit rate | 42% | 42% |
| Unreachable files per million, mean | 0.8 (0.3) | 0 (1.5) |
| The same, worst | 7.0 in one sample (6.4 in an hour) | 0 (42) |
| Repair bytes in the day | 224 MiB, 1.9% of the stored bytes (2.3%) | 0 (0.24%) |
| Copies per file, mean and maximum | 8.00, 12 | 8.00, 9 |
| The most stable 5% of peers: stored bytes | 17.6% (18.1%) | 17.9% (19.0%) |
| The same: reads from peers | 18.5% (21.8%) | 16.2% (18.5%) |
| A coordinator: vCPUs, memory | 1.5, 1.2 GiB | 1.1, 0.9 GiB |
| A gateway | 1.9, 404 MiB | 1.9, 453 MiB |
| A running peer | 0.004, 5.5 MiB | 0.004, 6.2 MiB |
| Preload | 181 s | 245 s |

These two days, their predictions and the faults below used an earlier version of the policy than the day at full demand.
The generated day began before the preload's copies were complete, and delivered the last 3.2 GiB of them during its first hours.

### Faults under load

These followed the generated day, under the same load, with policy time in real time. A health check took failed gateways out of
rotation within 1.25 s, as a load balancer would.

| Fault | Missed reads | Refused uploads | Recovery |
| --- | --- | --- | --- |
| 15,000 peers start at once | 0 | 0 | All 29,857 online after 12 s |
| The largest churn group, 6,975 peers, is silent for 30 s | 0 | 0 | Detected within 4 s; back within 2 s |
| A gateway's machine is cut off | 1,607, of which 1,604 in two seconds | 3 | No peer counted as offline |
| Then also a coordinator's machine, which led two shards | 0 | 0 | New leaders after 1.3 s |

All 3,033,240 files of the preload and of this phase were then read back. None was unreadable or wrong.

### At the archive's full demand on uplinks

This is one run of commit `c8353c5`, with a generated trace, the default partitioned caches, and uplinks at 1/366, the same factor as the files.
It is harsher than full-size files in two ways: a read cannot be striped, and placement's price on slow uplinks has no effect with 3 MB on a peer.
It used [the lab's commands](../internal/lab/README.md#several-machines) with these settings, and began the day with 160,000 volumes:

| Command | Flags |
| --- | --- |
| `trace generate` | `--peers 30000 --days 16 --seed 1`; the replay resamples it to 30,000 members |
| `init` | `--shards 8 --replicas 3 --heartbeat-interval 1s --max-volume-bytes 64KiB` |
| `gateway` | `--cache-bytes 64MiB --size-scale 0.00273` |
| `import-history`, `replay` | `--uplink-scale 0.00273` |
| `load` | `--bulk-concurrency 112` for the preload, and `--max-in-flight 20000` for the day |

| | Measured | Predicted |
| --- | --- | --- |
| Peers online | 13,607 to 21,020 | |
| Reads; misses | 12,011,749; 17 (9 late, 3 timeouts, five 503s) | |
| Miss rate of the day | 0.0000014 | |
| **Worst-hour miss rate** (target: 0.0001) | **0.000006**: 3 misses | |
| Violations | 0 | |
| Uploads refused (target: 1%) | 0 of 50,169 | |
| Read latency, p50 and p99 | 35 ms, 1.8 s | |
| Upload latency, p50 and p99 | 53 ms, 138 ms | |
| Completed fetches from peers for each read | 0.34 | |
| Unreachable files per million, mean and worst | 0.7, 5.6 in one sample | 0.2, 5.2 in an hour |
| Repair bytes, of the stored bytes | 0.26% | 1.7% |
| Copies per file, mean and maximum | 7.98, 10 | 7.91, 12 |
| The most stable 5% of peers: stored bytes; fetches (targets: 15%) | 13.8%; 13.8%, with 14.4% of the fetched bytes | 13.7%; 1.7% |
| A coordinator: vCPUs, memory | 1.1, 1.0 GiB | |
| A gateway | 1.9, 504 MiB | |
| A running peer | 0.002, 5.1 MiB | |
| Preload | 226 s | |

The prediction uses the simulator's default read load, which is under half of this run's demand on uplinks.
Repair is understated here: at this uplink scale and time scale, copying a volume takes most of a trace hour.

**Without `gateway --size-scale` this day misses the target.** One run of `a3c9e24`, on other machines, had 833 misses and 0.00017 in the worst hour.
Gateways then derive deadlines from the scaled sizes, so nearly every request is due after about 1 s, and small files wait behind large ones on the uplinks.
The load and the deadlines that define a miss were the same. Full-size files need no such flag; the [journal](scale.md#the-gateways-had-the-wrong-deadlines) has the evidence.

**Without partitioned caches this demand overloads the uplinks.** On an earlier build, `gateway --partition-cache=false` needed 0.53 fetches for each
read, and the worst hour missed 10.5% of its reads.

## Full-size files on real uplinks

```sh
holdfast-lab benchmark --trace synthetic-evening --peers 300 --warmup-days 7.8333 --hours 5 --time-scale 120 --uplink-scale 1 \
    --mean-file-size 1500000 --files 1500 --max-volume-bytes 1MiB --read-rate 400 --upload-rate 1.67 --disk-scans 0 \
    --max-in-flight 8000 --heartbeat-interval 1s --gateway-cache-bytes 48MiB --seed 1
```

Sizes, uplinks, deadlines and the requests per member are the archive's. Time is compressed, and there are few files. Each run had one 8-vCPU AMD EPYC
virtual machine, and needs 24 GB of disk. Cells give seeds 1, 2 and 3. An hour has about 12,000 reads, so the target of 1 in 10,000 allows one miss.

| Further flags | Cache hits | Reads | Misses | In the worst hour | Stable 5%: fetches (target: 15%) |
| --- | --- | --- | --- | --- | --- |
| None | 40 to 42% | 60,000 | 0, 0, 0 | 0 | 11.6, 12.3, 11.9% |
| `--gateways 8 --peer-delay 40ms --gateway-cache-bytes 32MiB` | 22% | 60,000 | 0, 0 | 0 | 8.2, 8.7% |
| `--gateway-cache-bytes 0 --zipf 0` | 0 | 60,000 | 2, 6, 10 | **2, 6, 10** | **16.5, 15.6, 16.9%** |
| The same with `--read-rate 300 --gateways 8 --peer-delay 40ms` | 0 | 45,000 | 2, 1 | 1, 1 of 9,000 | 13.9, 12.1% |

No run had a violation. The third seed's ten misses were 503s within one second, whose cause is unknown. In the first row p50 is 3 to 4 ms and p99 1.0 to 2.3 s;
large files wait for small ones, within their deadlines. The [journal](uplink-scheduling.md) has overload, recovery and the alternatives.

### Repair and the uplink limit

```sh
go test ./internal/e2e -run TestUplinkLimitHoldsUnderReadsAndRepair -v -uplink-phase 30s
```

Two peer processes with 20 Mbit/s serve reads of 50 kB through two gateways. Traffic is the kernel's count of each peer's writes. Ranges cover three runs.

| Phase | Reads | p50, ms | p99, ms | Share of the uplink, mean | Highest over a second or more |
| --- | --- | --- | --- | --- | --- |
| Reads take 30%, beside audits | 900 | 2 | 40 to 53 | 45 to 57% | 103.5% |
| The same, and repair takes the rest | 900 | 29 | 57 to 58 | 100% | 100.8% |
| Reads ask for 120% | 3,600 | 339 to 383 | 1,177 to 1,266 | 92 to 97% | 104.5% |

In no interval did a peer exceed its rate by more than the token bucket's allowance, which the test takes as 100 ms of the rate. Repair raises the median because
an idle peer sends from its saved tokens; 50 kB take 20 ms at this rate.

## Throughput by gateway count

Gateways with 8 vCPUs and 16 MiB of unpartitioned cache served 300,000 files of 4 KiB from 3,024 peers with ample uplinks and no churn; 47% of the reads hit the cache.
Twenty-four load machines kept 768 checked reads in flight for each gateway. Each cell has two runs of 12 s in reads/s, and their mean's share of linear growth from two gateways.

| Gateways | Least busy gateway first | Each in turn | Each in turn, peers linked to all |
| --- | --- | --- | --- |
| 2 | 34,700 and 37,000 | 34,500 and 35,600 | 35,600 and 33,500 |
| 4 | 74,600 and 79,000 (107%) | 68,300 and 63,300 (94%) | 69,800 and 70,300 (101%) |
| 8 | 133,300 and 132,700 (93%) | 103,300 and 104,100 (74%) | 113,700 and 107,300 (80%) |
| 16 | 224,200 and 215,400 (**77%**) | 173,400 (cold caches) and 197,100 (66%) | 225,900 and 195,800 (76%) |

Sixteen gateways miss the target of 80%, and 400,000 reads/s was not reached. The first limit was the test network: on the slowest gateway machine,
the tunnel process used 94 to 98% of one vCPU at every size, while the gateway used under half of the machine. Strict rotation lets that machine bound all
the others, so balance by requests in flight. Gateway CPU for each read grows from 185 µs with two gateways to 220 µs with sixteen, as more fetches are forwarded.

## Several gateways

Six gateways and 24 peers on 16 cores, with Zipf 0.9 popularity, on an otherwise idle machine. Each cache holds 5% of the small files.
Ranges cover three runs of an earlier, slower build, so only the ratios apply; the [journal](gateway-topology.md) has the commands.

| Setting | 16 KiB reads/s | Peer bytes per byte read | Uncached 1.5 MiB reads/s | Use it when |
| --- | --- | --- | --- | --- |
| `gateway --partition-cache=false` | 41,500–44,000 | 0.45 | 1,920–2,230 | |
| Partitioned caches, the default | 33,500–36,600 | 0.24 | | The peers' uplinks are the limit |

## Crowds, seeks and large files

These come from one run of real processes on the shared machine:

```sh
go test ./internal/e2e -v -run 'FlashCrowd|LargeReadStripes|SeekFetches' -media-file-bytes 1000000000
```

| Case | Result |
| --- | --- |
| 300 concurrent reads of a cold file through 3 gateways | Peers send it once; 3 times with `--partition-cache=false` |
| A 100,000-byte range of a 1 GB file | 3 chunks of 64 KiB are fetched, in 5 ms |
| Chromium loads that file, seeks to 90% and plays 15 s at 16 times the speed | 1.7 s; 102 MB are fetched, because the player buffers ahead |
| A 16 MiB file on 8 holders with 20 Mbit/s each | 0.88 s, which is 95% of their combined uplinks |

## Peers on one machine

`holdfast cluster up --peers N`, until `cluster.json` appears, and then `holdfast-lab usage` on the idle peers.

| Peers | Machine | Ready after | Proportional memory of a peer |
| --- | --- | --- | --- |
| 1,000 | 12 vCPUs of a shared 32-vCPU AMD EPYC virtual machine | 5.4, 5.6 and 6.8 s (target: 30 s) | 3.7 MiB (target: 10 MiB) |
| 3,000 | 8 vCPUs, 32 GiB | 30 s | 3.8 MiB |
| 4,000 | The same | Fails | |

A peer and its launcher thread take about nine process IDs, so the kernel's `pid_max` of 32,768 is the first limit.

### Simulated uplinks at the archive's peak

These are the scarce resource. At night, 220 Gbit/s from 13,500 online peers is 16 Mbit/s from each. The generated peers have a mean of
58 Mbit/s and a median of 20.
A read can use only its file's holders, so the slow peers set a lower limit:

```sh
holdfast-lab simulate --trace synthetic-evening --read-rate-per-peer 1160000 --roofline-day 22 --hourly --json
```

| 1,000 members, simulated | 21:00 | 22:00 | 23:00 | 24:00 | The whole day |
| --- | --- | --- | --- | --- | --- |
| Peers online | 604 | 575 | 414 | 387 | 364 to 604 |
| Sum of their uplinks, MB/s | 4,369 | 4,190 | 2,602 | 2,582 | 2,582 to 4,500 |
| Highest uniform read rate that they can carry, MB/s | 3,637 | 3,461 | 2,293 | 2,304 | 2,207 to 3,946 |

The archive's peak is 2,000 MB/s for 1,000 members. Without caches that is 91% of the worst hour's limit, which leaves no room for queues;
**with caches that serve half of the bytes it is 45%**.
With slow uplinks a 5% cache leaves no margin, so give the caches 20% of the stored bytes.
