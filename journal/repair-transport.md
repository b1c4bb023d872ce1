# The rate of repair: buffers, the leaders' budget, and one read for several copies

**Problem.** A model's study of 67e65ec4 let 30% of 30,000 peers expire. That left 537,000 volumes below `floor`, or 213 TB to copy, which the uplinks could send in 68 minutes.
One gateway copied about 200 MB/s from 20 Mbit/s peers on loopback, so eight would need 37 hours, by extrapolation. A part holds its buffer while a home uplink sends it, and the buffers were a fixed 128 MiB, granted in order of arrival.
With 2 GiB, the study's best second had 660 MB. The leaders started 21,000 transfers, whatever the gateways carried. At 2,600 for each gateway, every batch of a last copy was computed to wait 40 s.

## Buffers

| Option | Verdict |
| --- | --- |
| A larger constant | No. It does not fit a small gateway, and on a large one repair would fill the network that reads need. |
| Follow the delay that admission measures | Not built. That comes from uncached reads of at least 12 peers a second, and is absent while only cached reads suffer. |
| Follow the throughput, as BBR does | Not built. Sources differ by a factor of 500, so a change of the mix looks like a full link. |
| **Follow the delay of probes** | Peers pace their own uplinks, so a delay that three quarters of 16 peers share is the gateway's: its network in either direction, or its processors. |

In virtual time, with 120 sources that could send 36 MB/s into a link of 12 MB/s, repair used 86% of the link, at a median delay of 10 ms.

Starting from 16 MiB exposed an older fault. A part was classified as slow before its waits, so parts for peers that had since turned out slow filled the shared buffers, and a fast copy waited 20 s. It is now classified again once it has its buffer.

## The leaders' budget

The first design put the capacity into each response. A leader whose transfers were all slow would then have kept a stale limit, and a new leader would have had none, just when it starts most.
So each coordinator polls the gateways once a second while it has repairs to plan.

## One read, several copies

| Design of the gateway's part | Verdict |
| --- | --- |
| Independent jobs that share a cache of parts | Not built. A cached part holds its buffer until another job takes it, and that job may be waiting for a buffer. With full buffers, which is the normal state of a mass repair, that is a deadlock. |
| A slow destination continues with reads of its own | Not built. It would take up to half of the uplink from the copy that can finish first. |
| **One job appends each part to all destinations, and drops one that lags** | A part with a buffer waits only for its appends. |

A destination is slower than another for every part, and that costs nothing while the source is busy. So only the time in which the source and another destination are idle counts as lag.
The leader returns the lag with the next batch. Otherwise a destination just under the limit could slow every batch fourfold.

In the leader, each destination is an ordinary job, so the reservation, the fences, the activation and the read-back are the code that the fault simulation has long checked.
A lock around the activations would have let one hung peer delay the others by 30 s. Each instead counts the ones that began before it as made.
The ordinary fault schedule seldom loses enough copies at once: a first version of the new one reached one shared batch in 25 seeds. It now removes a volume from most holders, and reached 380 in 100 seeds.

## Measurement

`holdfast-lab repair-rate`, on an otherwise idle virtual machine with 32 cores: one coordinator with 84 shards, one gateway without caches, and 400 peer processes.
Each is behind an emulated link of 20 Mbit/s up and 160 down, with a round trip of 20 to 120 ms, 0.01% loss and an MTU of 1500. Files have their full size, and the peers compute them, so no disk is involved.
Every volume has 20 files and four copies, and raising `floor` to six starts the repair. Clients read 60 random photos a second, for 60 s before it and for 60 s beside it.
The two programs ran alternately, on seeds 101 to 103. The peers were the new ones for both. For 67e65ec4, the lab was built with `CurrentCatalogVersion` set to 5.

| | 67e65ec4 | dd3c2b6a |
| --- | --- | --- |
| Read from sources, MB/s | 148, 145, 147 | 437, 471, 394 |
| Delivered to the homes, MB/s of IP bytes | 146, 143, 145 | 891, 961, 798 |
| Copies activated within the 60 s, MB/s | 12, 9, 10 | 312, 352, 306 |
| Reads missed, before and beside the repair | 0 and 0 of 10,917 | 0 and 0 of 10,917 |
| Their p99 beside the repair, ms | 833, 810, 800 | 899, 901, 913 |
| The gateway's cores | 2.1 to 2.5 | 6.0 to 6.8 |
| CPU time that the host withheld | 22%, 0%, 0% | 5%, 0%, 12% |

So copies are written 5.5 to 6.7 times as fast. The buffers give 2.7 to 3.2 of that, and the second destination the rest. Activations lag, because a transfer takes over a minute.

**The limit.** The uplinks can send 400 × 2.5 MB/s × 1448/1500, less 46 for the clients: 919 MB/s. The reads reached 43 to 51% of that, so two of three runs missed half of it.
The machine was the nearer limit: it was 86 to 90% busy, and 19 to 21 cores ran the peers and their links. That allows about 520 MB/s. The gateway's network had no limit of its own, so only the test in virtual time shows the buffers shrinking for one.

**What the benchmark found.** Each row is one run of 20 or 25 s.

| Version | Read, MB/s | Delivered | Cause |
| --- | --- | --- | --- |
| Four shards | 430, 451 | 894, 937 | The planner allows one transfer for each online peer, so about a third of the sources were idle. 67e65ec4 read 119. |
| 84 shards | 378, 432 | 572, 713 | 668 of about 1,400 first destinations were dropped as lagging, and no extra one. Only the first had to admit each part, and its reservations were waiting for other sources. Now any destination admits it. |

The same run had half of the buffers that busy sources would fill, while 2,400 parts waited for their sources: every shard chooses a volume's fastest holder, and knows no other shard's transfers.
So a routine repair now leaves a busy source. Its gain by itself was not measured, and the machine's processors hide it in the table above.
