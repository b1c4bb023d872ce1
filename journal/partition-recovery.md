# Recovery after a partition or a killed gateway

This follows up the unexplained cases in [checker](checker.md) and [main job](main-job.md). The partitions are packet drops between network namespaces, with 1 or 3 coordinators,
3 gateways, 12 or 24 peers and 5 s heartbeats, on a shared 32-vCPU machine with a load average of 40 to 130. The harness was temporary.

## Peers went offline after the partition had healed

TCP doubles its retransmission timeout, so a connection can stay silent for as long again as the outage. The gateway then closed it as silent, seconds after the network worked.
A peer now opens a replacement when its repeated `Hello` has had no answer for 1 s, and keeps the old link until that is admitted. The delay after a failed dial now counts from the dial's start.
The two changes were measured together. Half of 24 peers lost their outgoing packets; one run each.

| Outage, s | 8 | 9 | 10 | 12 | 14 |
| --- | --- | --- | --- | --- | --- |
| `e21b538`: last offline peer, s after the end | 5.9 | 6.2 | 4.3 | 2.8 | 4.3 |
| Now | None | None | None | None | 0.8 |

With drops in both directions, of 7 to 23 s, both versions needed at most 1.1 s.

## A gateway counted 6 of 12 peers for 16 to 19 s

**Not reproduced.** In 26 one-way partitions of 7 to 30 s, `/v1/status` of `e21b538` was right within 4.8 s. The first guess, the 30 s timeout of a presence snapshot, was wrong: the pool
closes a silent connection after 3 s.

One mechanism has that duration. The dashboard's snapshot, which `/metrics` also uses, was cached for 20 times its load time, up to 20 s, and a partition makes a load slow. In the reproduction
it did lag behind `/v1/status`, but with a count from before the partition. Its lifetime is now also limited by its size: 2 s up to 10,000 peers.

## Uploads were refused for 3.5 s after the peers restarted

A peer can link before it has loaded its index, and `accepting` was corrected only by the first ping, 2.5 to 5 s later. A peer that is not accepting is now pinged after half of its age, and
at least 100 ms. A test covers that; it was not timed.

## 187 reads failed after a gateway was killed

Their causes were not recorded, but no read of that run took more than 699 ms. That excludes timeouts, and the earlier guess of refusals for lack of CPU, which come after 900 ms. The load generator
fails a read unsent when `--max-in-flight` are open. At 40,000 reads/s, its 8,000 is reached by a delay of 200 ms, and the p99 of those runs was up to 212 ms.

With 200 peers, 10,000 reads/s and two or four kills in a run:

| Limit, in time at that rate | `e21b538` | Now |
| --- | --- | --- |
| 50 ms (load average 128) | 57,626 unsent, 1 late, no error from a gateway | 53,273 unsent, 36 late, no error from a gateway |
| 200 ms (47) | No miss | |
| 1 s (92 to 107) | No miss | No miss |

So the probable cause is the generator's limit, which was stricter than the deadline. That is an inference: the run at 40,000 reads/s was not repeated.
