# Priority for the repair of a last reachable copy

**Problem.** Repair reads in the background, which gets one turn in 17 on a saturated uplink. A file whose last reachable holder leaves before the transfer ends is unreachable until one returns.

## What priority could gain

Simulated: the `slow` population, seeds 101 to 104, 600 members, the last quarter of a year with four outages of the largest ISP. The simulator otherwise gives repair what reads leave, and at least 2%.

| Half of the source's uplink for | Unreachable, ppm | In an outage's worst hour, ppm |
| --- | --- | --- |
| Nothing | 2.8 | 198 |
| The last reachable copy | 1.5 | 72 |
| Every file at risk | 1.1 | 66 |
| The last copy, and a second transfer from a busy source for a file at risk | 1.5 | 95 |

Carbonite gains as much, from 192 to 62, so priority does not bring the outage to half of Carbonite's. The simulator does not delay the displaced reads.

## What it costs reads

Real processes on a shared, saturated machine. One holder with 20 Mbit/s has the only reachable copies, and serves Poisson reads of them, without a cache, while they are repaired.
The load is a share of its uplink at the start, and falls as copies appear. A read misses after 1 s plus 2 s per MB. No read can move to another holder, which is the worst case.

96 photos of 250 kB, one run each. Cells are the repair's duration / the reads that missed during it.

| Reads of the repair | Load 0.6 | 0.9 | 1.2 |
| --- | --- | --- | --- |
| In the background | 14 s / 0 of 76 | 26 s / 0 of 229 | 56 s / 87 of 690 |
| Deadline of 3 s, as a client's | 14 s / 0 of 75 | 12 s / 35 of 102 | 15 s / 78 of 181 |
| **Deadline of 10 s** | 14 s / 0 of 76 | 25 s / 0 of 222 | 38 s / 41 of 462 |

An earlier series at 1.1 took 43 s in the background and 41 s with 10 s. Without any deadline the foreground took 10 s at every load, and 19 reads missed even at 0.5.

48 photos and three videos of 6 MB, which are 40% of the bytes read; three seeds.

| Reads of the repair | Duration at load 0.7 | At 1.0 | Missed | p99 of the reads, which is a video |
| --- | --- | --- | --- | --- |
| In the background | 16 to 21 s | 16 to 32 s | 0 of 647 | 2.6 to 6.8 s |
| Deadline of 3 s | 13 to 15 s | 14 to 17 s | 1 of 410 | 3.4 to 10.5 s |
| **Deadline of 10 s** | 14 to 19 s | 16 to 27 s | 0 of 547 | 3.6 to 6.5 s |

## First decision, since replaced

The last reachable copy was read with a deadline of 10 s, so it yields to every photo that is not late yet, but not to a large download, [which can starve](bugs/last-copy-repairs-starve-reads.md). That shortened the repair by 15% on average and by up to a third, and added no miss.
Full priority would gain 1 to 2 ppm of reachability, and make a third of a busy holder's reads late, against a budget of 100 ppm for all misses.
Files with two reachable copies stay in the background, because a mass departure puts a large part of the archive in that state. The simulator's results omit this priority.

## A reserved share

**The deadline lost files.** A model tester let a last holder with 1 MB/s stay for 40 s, where its 100 photos need 10. With four readers and no cache, 9, 18 and 37 files were lost, and 70 with eight.
A part preceded photos only in the last 1.5 s of its deadline. If it was unsent by then, it counted as late, and yielded for another 40 s. So the repair could fall to 3% of the uplink.
The measurements above had missed that, because their readers did not wait for each other, and ended as copies appeared.

A deadline orders bytes, and cannot divide them: the same rule starved the repair behind photos, and [downloads behind the repair](bugs/last-copy-repairs-starve-reads.md).

| Option | Result |
| --- | --- |
| A last copy stays urgent after its deadline | The tester's prototype saved all files within 20 s. Downloads still starve, and the share depends on the uplink's speed. |
| No deadline | Not built. By the code, the share is one over the number of busy lanes and gateways. |
| Half for each side | Not built. The earlier tester's holder left after 139 s and needed 105, so any share under 76% loses files that were saved before. |
| More for timely photos than for downloads | Not built. At two fifths for photos, that case is computed to end within 2 s of the loss. |
| **Four bytes of last copies for each byte of reads** | All 100 files are saved within 15 s, with four and with eight readers, and no read fails. |

The cost is that a holder serves reads at a fifth of its rate while it sends last copies. Reads of its other files move to other holders, and those of the last copies can be late. A lost file ranks above that.

**In the link.** Earlier releases reject an unknown lane, so the class is a flag, and uses the background lanes. In a foreground lane, a partly sent part would block photos of its size.
One balance counts bytes for all connections of an uplink, because turns differ in size.
A routine part that began between two batches would have blocked the lane for a fifth of the time, so it is aborted and sent again. It gets the share itself once 16 times its size has passed it.

**Earlier peers** all send a deadline that passed an hour ago before everything else, so the gateway uses that, and divides the time itself.
After 2 s it lets the running reads end. If a read that began alone found clients' bytes in the peer's queue, it then pauses for a quarter of that time.
Unlike the reverted attempt, no read ever yields, so the clients cannot take more than the pause. Their bytes come in bursts, so photos from such a peer are late.

## Its cost after a mass departure

I had assumed that few peers send last copies at a time, so that their other reads can move. `holdfast-lab archive run --scale 0.01` shows otherwise.
When 30% of the peers leave in an evening, 0.2% of the files have no online holder, so many more have one, and probably most peers hold such a volume. The reads then lack the uplinks that they need.

Real processes on a busy machine, with files and uplinks scaled to 8 KiB, one coordinator and one gateway, one run each. Cells are the misses in 10,000 reads. About 23 are files without an online holder.

| Last copies get | In the 30 s of the loss | In the next 20 s |
| --- | --- | --- |
| Four fifths, with files of 64 KiB | 2,660 | 3,610 |
| Five ninths beside reads that can still be in time, and otherwise four fifths | 886 | 1,760 |
| The background's share | 48 | 56 |
| The same, without extra destinations and probes, on busier cores | 415 | 250 |

The second and third ran at the same time. Another model's run of the first, with 8 KiB and four gateways, had 2,374. Two runs on saturated cores missed half of the reads or more, with either share.
So the share causes these misses, and the other repairs and the extra destinations do not. Even five ninths cost 9 to 18%.

The four fifths stay, because a lost file ranks above a late read, and the smaller share was not tried on the case that needs 76%.
What should be tried next is a limit on how many sources use the share at once, such as a tenth of the uplinks, for the holders most likely to leave. That gives up the guarantee for the others.
