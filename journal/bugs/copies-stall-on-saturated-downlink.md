# A large file's remaining copies stalled on saturated downlinks

**Found by** a [history check](../history-check-of-leases-and-reads.md) that filled the peers' downlinks with UDP. Files had four copies 160 s after their upload.

**Reproduction.** Eight peers and a gateway ran as real processes in network namespaces, with downlinks of 40 Mbit/s, a queue of 50 ms and a round trip of 20 ms. UDP at 130% of that rate filled five downlinks.
A client uploaded five files of 10 kB a second, and 6 s later one of 19 MiB.

**Cause.** A gateway [paces](../uplink-control.md) what it sends to a peer. Behind another flow's standing queue it falls to a sixteenth of the capacity. It never measures a downlink's capacity with padding, so it used the highest rate that it had
happened to send, here that of the small files. It stayed at that minimum for as long as the queue lasted, and the small files took half of it. The gateway kept renewing the upload, so the leader chose no other holder.
Copies between peers get a seventeenth of a paced link beside uploads, which probably explains the history's transfers without progress.

A peer's uplink had the same fault in another form. After light traffic had lowered the rate, the first backlog's delivery rate, which only repeated it, was taken for a fall of the capacity. The minimum then sank by a further factor of eight.

**Wrong guesses.** The completion's scheduler and the gateway's windows were read first, and are right. The flood alone does not reproduce it: without the small files, all copies arrived in 25 to 40 s. Nor did a TCP download in place of the flood.

**Fix.** Without a known capacity, pacing begins only with a backlog, behind another flow's queue only after slow start, and the minimum is an eighth of that first delivery rate. With one, a delivery rate that the pacer had already lowered does not reduce it.

| Three runs of each, side by side | `b350de86` | With the fix |
| --- | --- | --- |
| Time to all eight copies | Over 120 s in each run, with six or seven by then | 45 to 55 s |
| Time to `floor` | 30 to 35 s. Two shorter runs ended below it, after 40 and 50 s. | 40 to 45 s |
| Slowest link, including 45 kB/s of small files | 84 kB/s | About 330 kB/s, in a further run |

`holdfast-lab household` showed no change in five scenarios on links of 1, 5 and 20 Mbit/s, with two seeds.

**Test.** `TestBacklogAfterLightTrafficGetsItsShareBehindStandingQueue`.

**Cost.** A gateway still yields to the household, at about 7% of such a downlink. A large file stays below `floor` for that long if three of its eight holders are saturated.
