# The main job at the archive's size

## Question

One machine cannot run 30,000 volunteers at 40,000 reads a second ([swarm.md](swarm.md)). With default settings, what does a read wait for, which misses are the product's and which the hosts', and does the cluster recover from 2.5 times that rate by itself?

## Method

`tools/full-size` of `67e65ec4` has the commands. It has since moved to [a generated archive](computed-archive.md). 6 coordinators and 8 gateways each had a virtual machine with 8 AMD EPYC cores and a real disk. 30,000 members ran on 16 machines with 4 cores, 500 to a process, on RAM disks and 40 ms away.
16 more sent the load. Each process had 20,000 descriptors.

Requests are at full size: 40,000 reads, 167 uploads and 10 deletes a second, half of them by name. Bytes and time are not: 400,000 files have a mean of 8 KiB, with uplinks and deadlines scaled alike, and an hour of a generated trace passes in a minute.
The caches hold 8% of the bytes. Every body was checked.

**The machines are noisy.** Their hosts withheld 5 to 13% of the median machine's CPU time, and over 60% of some coordinator's for half a minute. The network is a tunnel in user space, on the same cores, and a loaded round trip between servers takes about 10 ms.
What a read waits for comes from one gateway's goroutine stacks, every 10 s: by Little's law, a cause's share of the waiting reads is its share of their time.

## An earlier run, of `f7709667`

A model tester asked which load breaks the cluster first, with 12 machines for the peers and generators of 2 cores. Nothing was lost or wrong.

| Phase | Result |
| --- | --- |
| The evening's four hours | 3.6, 8.9, 10.4 and 0.6 misses in 10,000, of which 78% were refusals, while the gateways were 37% idle |
| A gateway and a coordinator lose power | 6,886 misses in the first 10 s |
| 100,000 reads a second | About 1,700 a second in time. Half of the generators saturated, so the recovery is unknown. |
| CPU time for each read | Gateways 560 µs, coordinators 240 µs |

## Where the time went at `7584cdb5`

One run. Triples are the median, the 90th percentile and the last of the machines.

| Phase | It took | The limit, and how it was counted | Generators finished after | Why the last were last |
| --- | --- | --- | --- | --- |
| Preload of 400,000 files, 8 copies each | 69 s | 39 s: 26 GB at the 85 MB/s that each gateway sent in other phases | 69.3, 69.8, 69.8 s | No tail. All waited for the coordinators, which were 14% idle. |
| Cold caches, 45 s | 4,374 misses in 1.8 million | 0: no file was unreachable | 46.2, 46.5, 46.8 s | All misses fell in the 5 s in which the host withheld 64% of a gateway and 70% of a coordinator. 3,220 were refusals. |
| Evening, 150 s; 21,100 online peers fall to 15,700 | **0 misses in 6.0 million**. A read took 69 ms, and the slowest 1% 744 ms. An upload took 130 and 391 ms. | 0 misses. 44% of the reads need a holder, and so 40 ms plus 40 to 200 ms to send a median file. | 151.5, 152.4, 152.6 s | The slowest 1% are large files on scaled uplinks. |
| A gateway and a coordinator are lost silently for 40 s | 7,276 misses in 3.2 million: 6 in the first 10 s, 4,873 later, and 2,397 after their return | The lost gateway's running reads | 82.3, 82.9, 82.9 s | The first burst coincides with 70% withheld from two more coordinators. 4,908 were refusals. |
| 60,000 reads a second, 20 s | 36% missed, and 87% in the last 5 s | The 40,000 a second of the evening, at least | 33.0, 35.1, 36.9 s | Reads that waited for the gateways' network |
| 100,000 reads a second, 30 s | **Under 500 a second in time** in the last 15 s, and 1% refused. Half still missed 25 s after its end. **One body was cut short.** | The same | 71.9, 73.0, 75.1 s | 81% of the misses got no connection. |
| A flash crowd, with 61% of the reads on one file | 0 misses; 2 and 10 ms | 2 ms, a round trip | 15.2, 15.3, 15.4 s | |
| All coordinators pause for 20 s | 48% missed, with 503 | The half that is by name | 52.3, 53.3, 54.5 s | |
| Audit of 461,230 files | 42 s, none unreadable | 6 s: 3.8 GB at 85 MB/s from each gateway | 30.0, 42.9, 43.4 s | Each generator waits for its slowest large file. |

| In the evening, median machine | Computing | Kernel | Disk | Withheld | Idle | Sent | The program's CPU time for each read |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Gateways | 25% | 27% | 0 | 5% | 44% | 71 MB/s | 470 µs |
| Coordinators | 14% | 17% | 3% | 8% | 57% | 4 MB/s | 253 µs |
| Peers | 14% | 23% | 0 | 6% | 55% | 11 MB/s | |

| Share of a read's time | Holders | Its owner gateway, and that one's holders | Name lookup | File lookup | Admission |
| --- | --- | --- | --- | --- | --- |
| Evening | 48% | 30% | 12% | 9% | 0 |
| 60,000 a second | 49% | 42% | 5% | 4% | 0 |

- The machines mostly waited, and **the first resource to saturate is a gateway's network**, with a quarter of its CPU time idle. The admission measured only CPU time and slow requests.
- The product then amplified the overload. Fetches that were repeated for a stall rose from 14 to 5,900 a second, name leases lapsed 890 times a second, and completed fetches fell from 17,500 to 3,400 a second.
- There were 1.1 catalog lookups for each read, without lapses. But a coordinator still used 1.0 of its 1.6 cores in the flash crowd, which needs almost none.
- Four gateways reported themselves slow in 20 of the evening's 120 samples, so the others served 6,000 reads a second each. No read missed for that.
- Wrong guess: that the earlier run's steady misses were steady. They come in bursts, when a host stalls, and refusals turn those delays into misses.

## The limit is a packet rate

Each machine's tunnel is one thread. It was 93% busy at a gateway that served 6,000 reads a second with 45,000 packets each way, so **eight gateways can serve about 50,000 reads a second**, whatever their CPUs do.
Links to peers had 55% of those packets, clients 17%, gateways 12% and coordinators 6%. A real network card has no such limit, but a full link behaves alike.

Three runs on noisier machines guided the fixes. All used eight gateways.

| Build | Misses in the evening | What it showed |
| --- | --- | --- |
| `7584cdb5` | 176 in 10,000 | The same build had missed nothing on other machines. So single runs cannot rank builds. |
| `efc94100`, on those machines | 124 in 10,000 | No miss until half of one gateway's CPU time was withheld. It then [refused reads in the pool](bugs/starved-gateway-refuses-reads-in-the-pool.md). |
| `61f19289` | 601 in 10,000 | One gateway had 65% withheld throughout, and the first fix did not take it out. |

## After the changes

The changes are the [admission](admission-by-queue.md), [connections](connection-overload.md), [lookups](lookups-at-full-size.md), [repeated requests](congested-gateway.md) and [markers](markers-on-slow-links.md). Their gains at this size were not separated.
Three builds ran once each, in this order, on one set of machines with eight gateways and the same generator. No answer was wrong, and the audit of the last read all 433,873 files.

| | `f7709667` | `141d770b` | `67334556` | Target |
| --- | --- | --- | --- | --- |
| Most CPU time withheld from a gateway in the evening, on average | 10% | 4% | 33% | |
| Preload | 69 s | 61 s | 74 s | |
| Misses in 10,000, with cold caches | 18 | 29 | 106 | |
| The same in the evening, 60 s | **2.6** | **33** | **107** | 1: missed |
| Why | Late reads in its first 10 s | [Gateways left the pool in turns](bugs/gateways-leave-the-pool-in-turns.md). | One gateway had up to 48% withheld. The others refused none. | |
| A read, median and slowest 1% | 106, 767 ms | 87, 1,254 ms | 103, 1,610 ms | |
| Misses in the first 10 s without a gateway and a coordinator | 22,473 | 8,019 | 9,658 | |
| In the next 15 s, of 600,000 | 8,649 | 7 | 10,295 | 60: met once |
| In time, of 50,000 a second | 47,100 | 49,000 | 47,300 | |
| In time at the end of 20 s at 100,000, with at most 52,800 connections | 26,800 | 30,200 | 31,300 | 90% of the row above: missed |
| Share of those misses that were a 503 | 5% | 16% | 15% | 99%: missed |
| Misses from 10 to 25 s after that surge | 5,560 | 42,762 | 0 | 0: met |
| The same surge with any number of connections | Not run | Not run | 6,000 a second in time; 80% still missed 25 s later | Missed |
| Gateways' CPU time for each read | 580 µs | 531 µs | 554 µs | 290: missed |
| Coordinators' | 265 µs | 203 µs | 204 µs | 133: missed |

**So with eight gateways, these runs do not show fewer misses in the evening than `f7709667` had, and may show more.** [Alternating runs](#alternating-runs-and-the-faults-that-were-not-run) later showed fewer. A gateway that loses a third of its CPU time is past its network's limit. It then refuses a large share for the 5 to 15 s until it leaves the pool.

## With twice the gateways

Eight gateways use 85% of their networks at the archive's rate, so any withheld CPU time costs reads. Are the targets met with sixteen, which leaves the margin that the manual asks for?

One run of `7bf04561`, on other machines. The caches then hold 16% of the bytes. `f7709667` was not run so, and may also meet the targets there.

| Phase | It took | The limit | Generators finished after | Why the last were last |
| --- | --- | --- | --- | --- |
| Preload | 87 s | 19 s, counted as above | 87.9, 88.4, 88.8 s | No tail. The coordinators were 10% idle, and 18% waited for their disks. |
| Cold caches, 25 s | **0 misses** in 1.0 million | 0 | 26.1, 26.3, 26.3 s | Large files |
| Evening, 60 s | **0 misses** in 2.4 million. A read took 32 and 479 ms, and an upload 119 and 372. | 0 misses; 80 to 240 ms for the third that needs a holder | 61.2, 62.0, 62.8 s | Large files. A gateway with 58% withheld left the pool, and returned. |
| A gateway and a coordinator are lost silently for 25 s | 1,982 misses, all within 5 s of the loss. **None afterwards.** | About 200 running reads, plus 2,500 a second until the health check fails | 56.4, 57.1, 57.1 s | Reads that were sent to the lost gateway |
| 100,000 reads a second, 20 s, any number of connections | 93,800, 92,600, 76,400 and 47,000 a second in time, in periods of 5 s. 32% of the misses were a 503. 50 missed from 10 s after its end. | About 100,000: sixteen networks | 56.7, 57.3, 58.0 s | New connections took the networks' packets. |
| Audit of 431,276 files | 25 s, none unreadable | 3 s | 25.4, 26.0, 26.1 s | Its 4,096 requests at a time wait for holders. |

| In the evening, median machine | Computing | Kernel | Disk | Withheld | Idle | Sent | The program's CPU time for each read |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Gateways | 16% | 24% | 0 | 5% | 55% | 37 MB/s | 686 µs |
| Coordinators | 14% | 19% | 4% | 9% | 54% | 2.5 MB/s | 244 µs |
| Peers | 14% | 27% | 0 | 3% | 51% | 8 MB/s | |

Of a read's time, 42% was for holders, 43% for its owner gateway and that one's holders, 10% for the file's lookup and 5% for the name's.

## What stands in the way

| Target | Obstacle | Measurement |
| --- | --- | --- |
| A graceful overload | A client without an idle connection opens one, and those packets fill a saturated network before the gateway can refuse anything. | In the collapse, gateways received under 1,900 reads a second each, and refused none. [Seven attempts](connection-overload.md) failed. |
| Half of the gateways' CPU time | A read costs about 7 packets each way, on thousands of links that each carry one message at a time. Fewer reads for each gateway make that worse. | System calls are 19% of a flat profile. Twice the gateways took 686 µs for each read instead of 554. |
| Half of the coordinators' | Uploads and idle groups, not reads, take most of it. | A coordinator used 1.0 core with almost no lookups, and 1.4 in the evening. |
| A faster preload | An upload is about four Raft entries. | The coordinators were 10 to 15% idle at 4,600 to 6,500 uploads a second. |

## Alternating runs, and the faults that were not run

**Questions.** With eight gateways, does `b7445b89` miss more reads than `f7709667`, in the evening and with one gateway's link below its load? Does it keep its promises at this size through a flash crowd, a catalog outage, the return of a third of the peers, and with 64 gateways?

The builds alternated on one set of machines, twice each, in the order of the columns. A third pair was not run, because all six comparisons agreed. The cells are misses in 10,000.

| | `b7445b89` | `f7709667` | `b7445b89` | `f7709667` |
| --- | --- | --- | --- | --- |
| CPU time withheld in the evening, from the median gateway and the worst | 9, 32% | 13, 22% | 10, 24% | 4, 11% |
| Cold caches, 20 s | 143 | 1,121 | 229 | 464 |
| Evening, 60 s | 162 | 202 | 86 | 218 |
| Share of those that were a 503 | 80% | 18% | 39% | 23% |
| One gateway's link capped at 400 Mbit/s, 70% of its load, for 30 s | 142 | 673 | 105 | 237 |

**So these runs show no regression.** `f7709667` missed 2.6 in 10,000 on other machines and over 200 here, so the machines decide more than the build does. Neither meets the target with eight gateways.

The second run of `b7445b89` continued with these phases. No answer was wrong, and the audit read all 452,812 files.

| Phase | Result |
| --- | --- |
| A flash crowd: 60,000 reads a second with a Zipf exponent of 2, for 15 s | No miss; 4 and 26 ms |
| All coordinators pause for 20 s, at 30,000 reads a second | 48% got 503, which is about the half that is by name. 10,200 missed in the next 10 s, and none in the 20 s after that. |
| 5 of the 16 peer machines are cut off for 45 s, at 30,000 reads a second | 4,100 of 1.35 million reads missed meanwhile, mostly late. Their return made 6,300 late within about 20 s, and none afterwards. No upload was refused. Repair copied 122 MB, 0.4% of the stored bytes. |
| 56 more gateways of 2 cores, 64 in all, at 40,000 reads a second | All were ready after 30 s. 24 misses in 10,000 with cold caches, and then 0.55 in 40 s, with no refusal. A read took 20 and 594 ms. The coordinators used 1.8 cores each, against 1.3 with eight gateways. |

A coordinator's resident memory grew from 3.5 to 5 GB. Three quarters of its live heap were Pebble's memtables. The runs took 141 core-hours.
