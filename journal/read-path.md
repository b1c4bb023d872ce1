# The gateway's read path

## Problem

A read misses if it fails or takes longer than 1 s plus 2 s per MB, and the target is one miss in 10,000. Peers vanish
without closing their connections, and heartbeats notice only after about 15 s. Home uplinks are slow and scarce, so
a gateway cannot duplicate every request, and a late response does not mean that the peer is gone.

## Method

The latencies below are **simulated**: in-process mock peers on the fake clock of `testing/synctest`, with no CPU cost
and no network. Each variant changes one line of the final code and ran three times; the tables give the range.

```
go test -v -count=3 -run 'PausedThird|Striping' ./internal/gateway
```

## Telling a vanished peer from a slow one

A call shows no progress until it completes. So after 25 ms without any answer from a peer, the gateway sends it an
empty `Locate`, which overtakes bulk data on the link. A probe that stays unanswered for another 25 ms marks the peer
silent. The read then moves on regardless of the hedge budget, and all reads rank that peer behind the responsive
ones until a probe succeeds. The first request is not cancelled, so a false suspicion costs only a duplicate.

Workload: 300 peers with a 2 ms round trip, 8 holders per file, 4,000 reads of distinct 1 kB files in one second.
A third of the peers pause after the first 1,000 reads, and presence keeps reporting them online.

| Variant | p99, ms | p99.9, ms | Maximum, ms |
| --- | --- | --- | --- |
| Final | 58–70 | 83–108 | 120–133 |
| No probes (timeout of 4 × expected duration + 300 ms) | 695–945 | 945 | 947 |
| No budgeted hedge on latency | 95 | 133 | 145–170 |
| One new holder per stall, instead of two from the second stall | 45–70 | 108–120 | 133–170 |

Probes give nearly all of the gain. The hedge gains 25 to 50 ms at p99.9. The gain from trying two holders at a time is
close to the variation between runs.

The probe delay adapts, so that an overloaded gateway does not suspect every peer. The first version derived it from
the tail latency of fetches. Saturated uplinks inflate that figure, which would slow detection at the evening peak, so
it now grows only when probes are slow too. This change came from reasoning and was not measured.

The first version of the test failed on a file whose eight holders were all paused. That has probability (1/3)^8, or
1.5 in 10,000, so with a third of the peers absent independently, placement and repair decide whether the target is
met. The test now gives such a file one running holder.

## Stripe size

Workload: 16 peers with 20 Mbit/s uplinks that the gateway must measure, 40 reads of 1.5 MB at 25% utilization.

| Stripe | Median, ms | Maximum, ms | Requests per read (minimum) |
| --- | --- | --- | --- |
| 1 MiB | 420 | 720–957 | 2.55–2.60 (2) |
| **256 KiB** | 105 | 285–420 | 6.65–6.75 (6) |
| 128 KiB | 105 | 315–420 | 13.05–13.07 (12) |
| 256 KiB, no hedge on latency | 105 | 285–417 | 6.00–6.28 (6) |

Stripes below 256 KiB gain nothing with eight holders. Hedges on latency showed no gain in this workload and added
about 9% more requests. The run is short enough for the budget's initial burst to pay for them; the sustained limit is
one hedge in 16. If uplinks saturate in a real cluster, first try hedging only requests below 64 KiB.

## Deletes and coalescing

One option was to invalidate in-flight fetches when a delete arrives, which needs care at every place that fills the
cache or joins a fetch. The chosen design separates existence from bytes. Bytes are a function of the content hash
and never become wrong. Each read first establishes for itself that the file exists, and only then uses cached bytes
or joins a fetch. The races are then confined to locations:

- A location enters the cache under the lock that applies deletes, and only if it reflects all of them.
- A read that joins an older lookup never accepts "not found", and accepts "found" only while the answer is current.
- The lookup after a failed fetch belongs to each reader, because a shared one could predate a later reader.
- Tombstones of each shard's last 8,192 to 16,384 deletes stop a stale replica or a peer from reviving a file while the
  leader is unreachable. The cost: a file that was deleted and then uploaded again through another gateway can be
  unavailable during that outage. `delayed-deletes.md` records why that had to change.

## Damage in the spool

A response above 8 MiB is verified, written to the spool and then sent from there. A code review found that only uploads checked what
they read back: with 16 bytes of a response's spool file overwritten, `TestDamagedSpoolIsNotServed` got the whole, wrong body and no
error. The checksums now belong to the spool file, one CRC-32C for each 256 KiB, so uploads that stay in memory no longer compute any.
The header is already sent when a block fails, so the body ends early. Reading the file once more before the header would cost a
third pass and still miss later damage.

`go test -run xxx -bench SpooledRead ./internal/gateway` (32 MiB from mock peers, 3 cores of a shared machine, alternating runs):

| | MB/s | Median |
| --- | --- | --- |
| Without checksums | 695, 657, 712, 759, 746 | 712 |
| With checksums | 673, 637, 646, 685, 565 | 646 |

The 9% is accepted. Smaller responses, such as the Go client's 4 MiB ranges, are spooled only when response memory is exhausted.

## CPU cost

`go test -run xxx -bench Read ./internal/gateway`, in real time, on a 32-vCPU AMD EPYC that other jobs saturated
(load average 40), so these are upper bounds. The misses include the mock peer and the mock shard.

| Read | Time | Allocations |
| --- | --- | --- |
| Cache hit, 16 KiB or 1.5 MB, without writing the bytes | 0.56–0.63 µs | 1 |
| Miss, 16 KiB | 133–138 µs | 94 |
| Miss, 1.5 MB | 2.9–3.5 ms | 274 |

A miss allocates twice its size, for the ciphertext and the plaintext. [read-throughput.md](read-throughput.md) continues from here.
