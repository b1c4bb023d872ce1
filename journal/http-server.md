# HTTP server

## Problem

A cached 16 KiB read cost the gateway 54 µs where nginx needs about 28, and every uncached read pays the same. In the profile, the two
unavoidable system calls were 35%. Most of the rest was `net/http`: for each request it starts and aborts a goroutine that watches the
connection, sets seven deadlines, allocates two header maps, clones and sorts one, and copies the body through its buffers.

## Method

Other jobs loaded the machine (32-vCPU AMD EPYC, load average 40 to 70). Alternating runs of `holdfast-lab throughput` gave 36 to 66 µs
for one binary, which hid every difference. So each variant got a cluster of its own, and that command's client switched between them every
80 to 250 ms. The figures are the gateway's CPU µs per cached 16 KiB read: the median of 15 to 60 such slices, with the quartiles. Only figures in
one column compare. All variants are commit ddcd745 plus the change.

## Options

| Option | 2 server cores | 2 cores, later | 1 core |
| --- | --- | --- | --- |
| `net/http` | 48.7 (39–51) | 47.3 (42–49) | 61.6 (56–72) |
| `net/http` without any timeout, as a bound on trimming | 50.5 (38–51) | | |
| fasthttp 1.80 with its `fasthttpadaptor` | 49.3 (41–55) | | |
| fasthttp with a minimal adapter: no TLS, cancellation, streaming or copy | 36.9 (32–40) | 36.4 (35–39) | |
| A read loop beside `net/http` | 38.2 (32–39) | 35.5 (33–38) | 47.9 (42–54) |
| The loop with fasthttp's parser | 34.5 (30–36) | 34.2 (32–37) | 42.2 (36–48) |
| **The loop, reusing the previous request's parse** | | 35.3 (33–39) | 42.4 (37–47) |

The chosen design saves 25 to 31%. With three cores and a client that could not keep them busy, a later commit saved 21%
(62.9 to 49.7). Commit eb9bd52 has the fasthttp variants.

**fasthttp** sends a body only after its handler returns, while a handler here must hold its content until it is sent. Its own adapter
solves that with a goroutine per request, which gives back the whole gain, and it buffers uploads whole. It has no HTTP/2, no signal that a
client has left, and it decides on `100 Continue` before the handler runs. Linking it adds 1 MB to the binary and 240 KB to an idle
peer's private memory (3.68 MB against 3.44); the loop adds nothing measurable.

**The loop** takes over a connection with `Hijack` at a GET or HEAD without a body, and parses with `http.ReadRequest`. Anything else, even a
header that has not fully arrived, goes back to `net/http` unread. So limits, error responses, uploads, `Expect` and HTTP/2 have one
implementation. The loop writes header and body with one `writev`, and starts the watching goroutine only for a request that has run for 50 ms.

**Reusing the parse.** `http.ReadRequest` was 12% of what remained. A client's reads mostly differ only in their target, so the loop compares the
other bytes with the previous request's. That matches fasthttp's parser without a second opinion on what is valid. It does nothing for S3
requests that are signed in a header. Its gain showed only on one core; on two it was within the noise.

## Costs

| Case | Loop | `net/http` alone, without the former merging of writes |
| --- | --- | --- |
| GET, with the client, on one core (`BenchmarkRead`, three runs) | 28–29 µs | 47–50 |
| The same over TLS | 48–57 | 65–73 |
| GET and PUT in turn, so that the connection changes owners each time | 80–87, 15 KB allocated | 83–86, 5 KB |

Reads of 1.5 MiB are unchanged within the noise: 706, 712 and 1,159 µs against 671, 741 and 796. A client that leaves is noticed up to 50 ms later
than before. HTTP/2, which browsers choose over TLS, has [its own entry](http2.md).

## Tried and dropped

| Idea | Result |
| --- | --- |
| System calls that bypass the scheduler | 41.9 against 42.6; with `sendmsg` and `recvfrom`, 41.1. Too little for code per platform. |
| Yielding before the next read, which otherwise fails once with `EAGAIN` | 39.6 against 42.6, within the quartiles. It can only help a client that sends its next request at once, as the benchmark does. |
| No deadlines and no timer in the loop, as a bound on setting them lazily | 49.2 against 49.7 |

The wrong guess was that deadlines are expensive. They are cheap in both servers; the goroutine, the allocations and the copies are not.

A differential fuzz test against `net/http` found two differences, both fixed. One stray byte before the connection's end got a 400 instead of
silence, and `Connection: close x` kept the connection open, because `net/http` has two parsers for that header. It then found none in 430,000 inputs.

## What remains

Half of a cached read is now `writev` and `read` in the kernel, where loopback also charges the receiver's TCP work to the sender.
