# One RPC layer

## Problem

Every uncached read crosses a peer connection, and a gateway holds up to 15,000 of them, mostly idle. The gateway
calls the peer although the peer dials. Repair must yield to reads on a home uplink, a hedged read must stop using
that uplink when it is cancelled, and pings must pass both.

The starting design had gRPC between servers and left the peer link open. gRPC has no priorities and no calls from
server to client, so the peer link needed its own multiplexer even inside a gRPC stream. Given that multiplexer,
gRPC would have been a second set of error codes, keepalives and limits, with a translation on every forwarded read.
So servers use the link too, and a gateway forwards a request without decoding it. The cost: no streaming calls
(watches are long polls) and no gRPC tooling.

gRPC 1.85 was measured afterwards by `experiments/grpclink` (commit 9d1882b, removed in a56bc6c), with a raw codec, pooled buffers,
16 MiB windows and 128 KiB write buffers. Sizes are log-normal with a mean of about 16 KiB, there are 64 callers, and both ends share 8 cores of a
quiet machine. Ranges cover three runs. The stream's multiplexer has no priorities or cancellation, which favours it.

| Transport | CPU per fetch, µs: 200 connections | One connection | p99 of fetches up to 1 KiB, ms | Idle end, KiB |
| --- | --- | --- | --- | --- |
| **Framed TLS** | 61–72 | 61–72 | 1.4–1.6 | 20 |
| One gRPC stream | 79–83 | 89–93 | 3.6–3.7 | 101 |
| Unary gRPC | 126–131 | 127–136 | 3.0–3.1 | 84–85 |

## Scheduling

Round-robin over all messages was rejected on paper. Ten equal responses would all finish last, and the receiver would
hold ten partial buffers, which needs flow-control windows. Instead each fourfold size class is a FIFO lane, and the
lanes take turns. A message never waits for a much larger one, and reassembly memory is a geometric sum, so there
are no windows and each message is allocated once at its final size.

Background traffic gets one turn in 17, because strict priority would stop repair from a peer that reads saturate.
`TestUplink` saturates two connections in virtual time, without TLS but charged for its overhead:

| Limit | Payload, as a share of the limit | Background share | Wait of a 100-byte call |
| --- | --- | --- | --- |
| 20 kB/s for 300 s | 96.8% | 5.7% | 0 |
| 2.5 MB/s for 10 s | 99.8% | 5.8% | 0 |
| 100 MB/s for 1 s | 103.8% (includes the 40 ms burst) | 7.2% | 0 |

## CPU per fetch

`BenchmarkFetch`, CPU of both ends in µs, `GOMAXPROCS=2`, loopback. The variants ran alternately, three times each, on a
32-core AMD EPYC virtual machine with a load average near 32, so differences under about 20% are noise.

| Variant | 64 B, 64 callers | 16 KiB, 64 callers | 1 MiB, 8 callers |
| --- | --- | --- | --- |
| First version | 29, 25, 28 | 53, 50, 56 | 2199, 2417, 2197 |
| With only a yield before a small batch | 15, 17, 17 | 43, 36, 34 | 2338, 2334, 2369 |
| With only reads that end at TLS record boundaries | 29, 26, 31 | 54, 53, 53 | 2288, 2341, 2347 |
| **With both (chosen)** | 18, 18, 16 | 30, 39, 46 | 2329, 2414, 2297 |
| Chosen, with one write per TLS record | 19, 19, 18 | 51, 50, 52 | 2666, 2813, 2476 |
| Chosen, without the pooled read buffer | 18, 17, 17 | 40, 44, 39 | 2292, 2575, 2383 |
| Chosen, without `TCP_NOTSENT_LOWAT` | 18, 16, 18 | 41, 39, 48 | 2901, 2721, 2491 |

- Wrong guess: that writes would coalesce by themselves, because messages queue up during a system call. In the first
  version `write` took 35% of the CPU of 64-byte calls. One `runtime.Gosched` before a small batch, when four or more
  calls are in progress, saved over a third of the total.
- Wrong guess: that a 128 KiB read buffer would save CPU. The gain is within the noise. It stays because it
  makes record boundaries free, which saves memory (below).
- Limiting unsent kernel bytes to 64 KiB, which is there for priority, cost no throughput on loopback.
- Pooling each call's result channel saved two allocations and no measurable time. It also broke `testing/synctest`,
  which forbids sharing a channel between bubbles, so it was removed.
- A lone caller costs 144 to 265 µs per 16 KiB fetch in the chosen variant, since nothing is batched. A gateway whose
  reads are spread thinly over many peers is nearer this case than the 64-caller one.

In the first version, a 1 MiB fetch spent 39% of its CPU in AES-GCM, 30% in system calls, 13% in copies and 6% in
zeroing the result. The first two are the limit with `crypto/tls` and ordinary sockets, so at most 1.45 times remains.
One connection encrypts on one core and decrypts on one; more connections per pair [gained nothing](gateway-topology.md) with six gateways.

## Memory per idle connection

An idle connection has one goroutine, the reader. The writer starts on demand, the keepalive is a timer, and buffers
are borrowed for one read or write. `BenchmarkIdleConnection`, heap and stack of one end, 1,000 connections:

| Variant | After a 64-byte message | After a 1 MiB message |
| --- | --- | --- |
| First version | 12.4 KiB | 50.3 KiB |
| Reads end at TLS record boundaries | 12.0 KiB | 28.4 KiB |

`crypto/tls` never shrinks its input buffer, and doubles it when a read continues into the next record. At 28.4 KiB,
15,000 peers take 416 MiB instead of 737 MiB. Windows reads the socket directly and has neither change.

## Handshakes

A handshake and one call cost 2.3 to 2.6 ms of CPU for both ends together, so 10,000 returning peers cost a gateway less
than 26 core-seconds. That leaves no reason for session tickets and their key management.

## Benchmarks

Measured on a shared 32-core AMD EPYC virtual machine under other load, with Go 1.26 and `GOMAXPROCS=2`. Both ends run in
one process over loopback, and CPU time is their sum. Ranges cover three runs. The handlers are ordinary ones.

```sh
go test ./internal/protocol/link -run '^$' -bench 'Fetch|Handshake' -cpu 2 -count 3
go test ./internal/protocol/link -run '^$' -bench Idle -benchtime 1x -cpu 2
```

| Case | Result | CPU per operation |
| --- | --- | --- |
| 64-byte fetch, 64 callers | 188,000 to 203,000 calls/s | 9 to 10 µs |
| 16 KiB fetch, 64 callers | 54,000 to 60,000 calls/s | 33 to 36 µs |
| 16 KiB fetch, 1 caller | 111 to 127 µs per call | 125 to 145 µs |
| 1 MiB fetch, 8 callers | 1,120 to 1,180 MB/s | 1.7 to 1.9 ms |
| Handshake and first call | 1.6 to 1.7 ms | 1.9 to 2.1 ms |

One end of an idle connection holds 12 KiB of heap and stack, or 29 KiB once it has received a large message.
Kernel socket buffers are extra.
