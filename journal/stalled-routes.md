# Stalled routes to a peer

Code: `internal/presence/stall.go` and `route.go`, `internal/hub/route.go`, `Conn.Ping` in `internal/link`.

All numbers come from loopback, on four cores of a shared 32-core AMD EPYC whose load average was 110 to 160 when sampled.
A stall is a TCP proxy that holds one direction of one connection. Options without numbers were rejected by reasoning and never built.

## The problem

On separate machines, reads answered 503 after 3.3 s just after a partition healed, although their only holder had a working link
([checker](checker.md)). The guess was that the relay was responsive while its old connection to the peer still waited for a retransmission.

Two tests in `internal/e2e/stall_linux_test.go` stall each direction of each connection to three gateways in turn, with real processes and
5 s heartbeats. They reproduced the symptom, and showed that the gap was wider:

- A gateway left its own silent link only after 1.5 heartbeat intervals, and never moved a call in flight.
- Nothing watched a relay's link to the peer until it closed, after three intervals.
- The read path's probe took the same route as the read, so it blamed the peer.

| Slowest request of each stall | Before | After |
| --- | --- | --- |
| Reads from the only holder, 22 stalls | 4 failed, after 3.2 s | None failed; at most 0.40 s |
| The same with partitioned caches | 3 failed, after 3.2 to 6.3 s; one succeeded after 3.1 s | None failed; at most 0.38 s |
| Uploads of 2 MiB that need all three peers, 30 stalls | 12 were refused, after 3.1 s | None was refused; at most 0.51 s |

## Options

| Option | Result |
| --- | --- |
| Shorter heartbeats | Every idle peer pays, and 1.5 intervals would have to be under a second. |
| Repeat a late read through the other gateway | A late read usually means a saturated uplink, which would then send it twice. It also helps only reads. |
| Fail the calls of a link that misses a ping | A paused peer or a full router queue delays both links, so the calls would be repeated for nothing, or fail. |
| The relay checks the other route, and fails the calls | After a partition, the relay's own connection to the other gateway may be the stalled one. |
| The caller sends a probe to the peer on both routes | The busy link's answer waits behind up to 64 KiB in the peer's socket, and the idle link's does not. A busy route would look stalled. |
| **The caller probes both routes, and the link's gateway answers on any byte from the peer** | Chosen. A link that is sending needs no ping. |

A context for each call would have cost allocations on every read. The calls of a route share one channel and one timer instead.

Two more changes were needed:

- A slow downlink holds a ping behind an upload's parts. The receiver sent unrequested pongs every 500 ms and only between frames, which is
  longer than the 350 ms after which a route counts as stalled. It now sends them every 100 ms, and within a frame.
- A stall loses the responses to all three parts in flight. A peer confirmed a repeated last part only if it was the first to be repeated.
  The end-to-end test passed without this fix; `TestRepeatedLastPartIsConfirmedAfterOtherRepeatedParts` did not.

## Cost

`BenchmarkRoute` in `internal/hub`: 200,000 empty reads by 64 callers on two threads, in six alternating runs. CPU time is that of the
whole process, with both ends and the proxies.

| Version | Direct: µs per call, allocations | Relayed |
| --- | --- | --- |
| Before | 20.9 to 22.6, 8 | 46.9 to 54.4, 23 |
| After | 20.4 to 22.5, 8 | 45.5 to 52.2, 18 |

The first version kept the old cancellation of calls through an unresponsive gateway beside the new monitor. In an earlier series its medians
were 2% (direct) and 4% (relayed) above the old code's. The monitor covers that case too, so the cancellation and its context went. The price is that a
call in flight leaves a paused relay after 355 to 359 ms instead of about 255 ms. A read with another holder moves after 50 ms either way.

Saturated uplinks cause no false positives. With 67 peers online, three gateways, 3,000 reads/s for 22 s and `--uplink-scale 0.025`, an instrumented
`holdfast-lab benchmark` counted 6,961 to 8,383 probes of routes in each of three runs, preload and audit included. At most 409 to 753 of them
reached a peer as a ping, and no call was interrupted. The miss rate was 7.9 to 9.0%, against 7.7 to 9.2% in alternating runs without the change.

## The checker

`holdfast-lab check --configuration 5 --seed 30000 --seeds 4 --faults link-stall,partition,one-way-partition --recovery-time 1s --read-rate 800 --write-rate 40`:

| Violations of `readability` | Before | After |
| --- | --- | --- |
| Answered 503 | 84 | 0 |
| Succeeded after more than 2 s | 118 | 30 |

Those 30 have another cause. Each began within 1.4 s after all coordinators were cut off, when a lookup waits 2.5 s before it asks the peers.
The slowest took 4.6 s.

After the change, seeds 30004 to 30007 (configuration 5, faults only on the links of peers and gateways, 1 s of recovery) had no violation in 248,760 requests.
Neither had seeds 30010 to 30013 (their own configurations, every stall and partition, 2.5 s) in 268,382. The run on separate machines was not repeated.

## What remains

- When only the direction to the peer stalls, the peer first sends the responses that it has queued. The detection starts after those.
- A cache owner with no working route to any holder fails after 3 s, and only then does the requesting gateway try its own routes.
- Below about 400 kbit/s of downlink, one TLS record takes longer than the detection, so an append may be repeated up to three times. This is
  computed, not measured.
- A real retransmission timeout of over 350 ms counts as a stall, and the peer sends a partly sent response again. No lossy network was measured.
