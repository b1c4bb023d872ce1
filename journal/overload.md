# Overload

This is the first design. [Admission by bytes in flight](admission.md) replaced it, and kept its marker.

## Problem

[The main job](first-release-runs.md) missed no read on a quiet host, and 12 to 23% of an hour's reads when CPU was short.
[Overload](../internal/gateway/admission/README.md) describes the result. All runs used real processes on 32-vCPU AMD EPYC virtual machines.

- *Full scale* is the main job's command with `GOMAXPROCS=8`, `--hours 3` unless stated, and `taskset` to the given number of cores.
  The machine was otherwise idle, but its host withheld up to 2 cores in some runs.
- *Small scale* is 200 peers, 5,000 files, caches of 4 MiB and `--uplink-scale 2` for 10 s on 6 cores of a busy machine.
  Equal runs there differed by a quarter.

Each figure is one run. Goodput counts reads that were correct and in time. The read path changed between the series, so
compare only within a column or a row.

## What a backlog costs

Small scale, before admission control:

| Offered reads/s | Goodput | Late | Gateway, peer, coordinator and generator, µs per timely read | Largest gateway | Lookup hedges |
| --- | --- | --- | --- | --- | --- |
| 12,000 | 11,981 | 0 | 195, 108, 72, 65 | 158 MB | 616 |
| 18,000 | 14,874 | 12,861 | 175, 68, 40, 81 | 442 MB | 11,302 |
| 30,000 | 14,226 | 24,706 | 179, 74, 42, 82 | 652 MB | 12,302 |

We expected a small read to cost more under backlog. It costs less, because requests coalesce and peers wake less often.
Probes and fetch hedges stayed under 3% of the fetches, and the benchmark already limited `GOMAXPROCS`. The real causes were:

1. The backlog sat in Go's run queues and in the poller's ready list. A cache hit waited as long as a miss, and reads finished late.
2. Lookups were hedged after a fixed 30 ms, which the gateway's own queues exceeded. With an adaptive delay there were 300 to 1,300 hedges.
3. Large reads and uploads do collapse; see below.
4. A short delay makes the generator open thousands of connections, which costs both sides CPU and memory.

## Designs for reads

Commit `11bc64d` has all of them behind `HOLDFAST_ADMISSION`. Full-scale goodput at 40,000 reads/s; windows are per processor.

| Design | 12 cores | 12 cores, `acdaa1a` | 10 cores, `86228a4` |
| --- | --- | --- | --- |
| None | 27,548 | 24,128 | 19,100 |
| Concurrency limit of 128, FIFO | 26,172 | | |
| Paced by the poller, window 64, FIFO | 29,759 | | |
| Paced, window 128, LIFO after 50 ms | | 26,082 | |
| Paced, window 32, LIFO after 50 or 100 ms | 32,144 | 31,869 | |
| Paced, window 32, LIFO after 250 ms | | 30,446 | 24,580 |
| Paced, window 16, LIFO after 250 ms | | | 25,799 |
| **Paced, window 8, LIFO after 250 ms** | | | 27,990 |

On 10 cores the largest gateway had 870 MB without admission and 601 MB with it. A concurrency limit must cover the peers'
latency, so it is too large to keep the run queues short. An early switch to LIFO gains a little in a lasting overload, but
refuses reads that FIFO would finish after a burst, so we kept 250 ms. A small window may add latency near capacity: on
16 cores one run with window 32 had a p99 of 43 ms in its first hour, and runs with window 8 had 55 ms or more.

| Small scale | Without admission | With |
| --- | --- | --- |
| Files of 1.5 MB, 80 ms peer delay, no cache, 1,800 reads/s: goodput | 592, 536 | 1,086, 1,115 |
| The same: stall hedges | 10,114, 7,247 | 81, 42 |
| The same: largest gateway, MB | 1,635, 1,801 | 1,140, 1,068 |
| One of two gateways stopped for 1 s at 12,000 reads/s: misses, all in that 5 s period (window 16) | 4,712 | 4,361 |

What failed:

- Admission before the table of shared responses cut coalesced reads from 22,000 to 3,000–8,000, and goodput by a fifth or more.
- Admitting large reads first after 1 s, instead of one timer for each read, left 17,650 late reads against 3,972.
- A cost of 1 per 64 KiB charged a 1.5 MB read 24 times a small one; its CPU time is about 8 times. Goodput was 766 of 1,200 offered,
  against 1,194 without admission, in one noisy pair.
- With `--zipf 0 --gateway-cache-bytes 0` on 32 cores admission gains nothing: 32,951 to 39,250 in three runs, and 38,988 in one without it.
  Goodput followed the CPU that the host withheld. Reads were refused although the gateways averaged half of their processors;
  see [idle processors](#idle-processors).

## Designs for uploads

Small scale, 2,500 uploads/s and 1,000 reads/s.

| Design | Uploads acknowledged of 24,928 | Duration with the audit | Upload p99 | Reads missed | Largest gateway |
| --- | --- | --- | --- | --- | --- |
| None | 14,785 | 48 s | 27.7 s | 73% | 1,124 MB |
| Paced by the poller | 12,708 | 17 s | 3.6 s | 16% | 461 MB |
| Paced, and 1,024 slots | 11,958 | 17 s | 3.5 s | 11% | 476 MB |
| 256 slots, refusal after 1 s | 10,729 | 17 s | 2.4 s | 2.1% | 351 MB |
| **256 slots that expire, 2,048 waiting** (a later commit) | 16,463 | 18 s | 2.7 s | 3.1% | 391 MB |

Most of an upload's cost is on peers and coordinators, which the gateway's poller does not see.

## Connections

Near capacity, nearly all misses are in the first hour, while the caches fill and the generator's connections grow from 2,000 to 8,000.
Samples of its descriptor count often read exactly 1,024, 2,048, 4,096 or 8,192: Linux blocks a process's accepts and dials while
it doubles the descriptor table. Gateways and the generator now size the table at start-up. On 16 cores with `--hours 2`, two runs
with that change missed nothing, and one of three without it missed 8,502 reads. Later runs show that it does not remove the
first hour's misses. Opening all 8,000 connections beforehand also missed nothing in one run, but would remove work from the benchmark.

## The generator

A parser for plain response heads, one poller operation for each exchange, and LIFO reuse of goroutines lowered its CPU time
from 69, 73 and 68 µs per read to 64, 71 and 66 (small scale, alternating, not measured separately). That is far less than the profile
suggested. Half of the rest is system calls. With 3 processors instead of 8 it used 1.8 cores instead of 2.2, but fell behind.

## Idle processors

A gateway that uses half of its processors can have none to spare. Its threads hold their processors while they wait in the
kernel's run queues, which `/proc/PID/task/*/schedstat` reports. These are the first 3 s of single runs at `e9a5b8b`.

| Cores, `GOMAXPROCS` and flags | Threads running | Threads waiting for a core | Reads refused in the run |
| --- | --- | --- | --- |
| 20, 8 | 3.4 | 2.9 | 0 |
| 20, 5, heaps touched beforehand | 3.2 | 1.6 | 594 |
| 16, 8 | 3.1 | 4.8 | 10,522 |
| 20, 8, `--zipf 0 --gateway-cache-bytes 0 --read-rate 28000 --hours 1` | 3.5 | 4.4 | 9,964 |

Where reads were refused, the sum is at least 94% of `GOMAXPROCS`. Threads waited although 10 to 20% of the cores' time was idle;
we did not examine the kernel's placement of threads. We did not repeat the run on 32 cores.

We guessed that the window was too small, and tried 32 per processor, falling to 8 while a read has waited over 250 ms. It is not kept:
it missed 0, 215, 3,236 and 2,708 reads on 20 cores, against 1,066, 458, 2,803 and 2,487, and 23,491 against 11,558 without a cache.
A fixed 32 missed none in one run on 20 cores, 27,940 against 31,037 on 16, and 223,874 against 186,713 on 10.

## Cold start

We sampled the generator and the gateways every 100 ms, on 20 cores of a shared machine with `--hours 2`. There the benchmark gives each
process 5 processors, so a gateway has almost no margin, and equal runs had a first-hour p50 from 0.9 to 38 ms.

1. In the first second a gateway's heap grows by about 100 MB, in 30,000 page faults. Reads in flight pass the 2,000 open connections.
   We did not separate the cost of the empty caches.
2. The generator dials once for each read that finds no idle connection. In the worst 100 ms it made 2,260 dials, used 4 cores in the kernel
   and completed 505 reads instead of 4,000, while the sampled gateway's admission queue was empty. Unread responses free no connection, so it dialled more.
3. The gateways work off the resulting burst slowly, and refuse the reads that reach their deadline.

We tried 16 dial slots for each gateway, with a second look for an idle connection after the wait. The wait counts as latency.
That corrects the measuring tool; it does not make a gateway faster.

| Variant | Misses in each run of 400,000 reads | Most connections dialled |
| --- | --- | --- |
| Unlimited dials | 1,066; 458; 2,803; 2,487; 3,308; 0; 6,682; 5,074 | 8,496 |
| 16 dial slots (the last three alternated with the row above) | 0; 0; 0; 1,813; 0 | 6,301 |
| Unlimited, heaps of gateways and generator touched beforehand in huge pages | 609, with 97% fewer page faults | |
| Unlimited, `GOMAXPROCS=8` | 0 | |
| Unlimited, `GOMAXPROCS=20` | 2,446 | |

Four of the eight runs with unlimited dials reached 8,000 reads in flight, and none with slots did. The 1,813 misses were refusals and late
reads in the first hour. Page faults are not the main cause: they were 1.7% of the samples of the first 2 s.

## Result

The worst hour's miss rate at full scale. The current version ran five hours, and includes the other changes to the read path since `ddcd745`.

| Cores and flags | `ddcd745` | Current | p99 of the current version's hours, ms |
| --- | --- | --- | --- |
| 20 | 19% (first run on its machine) | **5.0%** (first run on its machine), 0, 0 | 31 to 57, except the hour with misses |
| 16 | 21%, 2.7% | **6.5%**, **2.3%**, 0 | 42 to 196, except the hours with misses |
| 32, `--peer-delay 40ms --hours 2` | | 0, 0 | 74 to 89 |
| 32, `--zipf 0 --gateway-cache-bytes 0 --hours 3` | | **3.5%** | 348 to 1,040 |

The target of 0.01% is missed in the bold runs. On 16 and 20 cores, every miss but one was in the first hour, and all but three were reads
that the generator did not send because 8,000 were in flight. The gateways refused none. The next hour was back under 140 ms at p99.
[Cold start](#cold-start) has what is known about the causes; this table's generator had unlimited dials.

With three gateways on 32 cores, killing one failed no read of 187,828, with a p99.9 of 141 ms. Pausing 218 peers failed none of 192,205, with 158 ms.
