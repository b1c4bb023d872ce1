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
