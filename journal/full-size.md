# The main job at the archive's size

## Question

One machine cannot run 30,000 volunteers at 40,000 reads a second ([swarm.md](swarm.md)). With default settings, what does a read wait for, which misses are the product's and which the hosts', and does the cluster recover from 2.5 times that rate by itself?

## Method

[`tools/full-size`](../tools/full-size/README.md) has the commands. 6 coordinators and 8 gateways each had a virtual machine with 8 AMD EPYC cores and a real disk. 30,000 members ran on 16 machines with 4 cores, 500 to a process, on RAM disks and 40 ms away.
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

## With twice the gateways

Eight gateways use 85% of their networks at the archive's rate, so any withheld CPU time costs reads. Are the targets met with sixteen, which leaves the margin that the manual asks for?
