# The cost of a call and of a byte between gateway and peer

## Problem

A peer spent 70 µs on a 16 KiB read when busy and about 300 µs in the main job, and the aim was half. Uncached 1.5 MiB reads
reached 44 to 57% of their roofline, and the target is 70%. Both improved, and both aims were missed.

All figures are from real processes on a shared 32-vCPU AMD EPYC virtual machine, with the servers on 3 cores and the client on a fourth.
"Before" is commit 11bc64d, and "after" is that commit with only the changes of this page. They ran alternately.

```sh
taskset -c 3 holdfast-lab throughput --server-cpus 0-2 --systems holdfast-uncached --apis native \
    --workloads get-small,get-large --duration 2s --warmup 400ms --small-files 500 --large-files 64
taskset -c 0-3 holdfast-lab benchmark --peers 125 --warmup-days 7.8333 --hours 1.5 --read-rate 4000 --upload-rate 21 \
    --files 2500 --gateway-cache-bytes 2MiB --uplink-scale 0.33 --disk-scans 0
```

| Figure | Before | After |
| --- | --- | --- |
| 16 KiB read: peers, µs (four runs) | 38, 39, 44, 40 | 31, 29, 32, 33 |
| 16 KiB read: gateway, µs | 90, 98, 114, 109 | 97, 93, 94, 102 |
| 1.5 MiB read: peers, µs | 1,365–1,448 | 942–1,019 |
| 1.5 MiB read: gateway, µs | 2,574–2,680 | 2,559–2,647 |
| 1.5 MiB reads/s | 698–722 | 786–808 |
| The same against the roofline of 1,169–1,240, timed a few minutes later | 56–62% | 63–69% |
| Main job at an eighth of its size: one peer, thousandths of a core (three runs) | 6.1, 4.8, 5.2 | 5.4, 3.5, 4.6 |

With the other changes of the same day, three runs that each directly followed a roofline reached 58, 63 and 45%, and "before" 55, 56 and 54%.
Other jobs loaded the host during the third. [The peak rates](read-throughput.md#peak-rates-of-the-first-two-releases) have the figure for 8 cores.

## Measuring on a shared host

CPU per request varied by 50% between minutes. Running two clusters at once on the same cores still left ±6%. What worked was one
cluster whose processes switch a setting by the wall clock every 230 ms, with the chunks decrypted in each period counted for 20
to 60 s. The figures with ± below are from that method: the change in throughput and its standard error. Others are shares of `perf` samples.

## Small calls

| Change | Own gain |
| --- | --- |
| Inline handlers, writes by the caller or reader, a write deadline only after `EAGAIN`, and no checksum for cached bytes | Peers 65 and 83 to 44 and 45 µs on a loaded host; with 120 mostly idle peers, 200 to 173. Not measured separately. |
| An uplink's accumulated tokens leave in one write; empty headers skip protobuf | Not measured separately. They are in the totals above. |
| Gateways apply `--peer-delay` instead of peers | The delay added 47 to 54% to a peer's CPU, and now adds 7 to 37%, in runs where the gateways' CPU varied as much. This lowers the cost of the simulation, not of the product. |

Wrong guess: that goroutines, contexts and timers were half of a cold call. A mostly idle peer's profile is flat, because every line of
code misses the cache: the kernel is 48%, of which `epoll_pwait` is 11 points, and the Go scheduler is 8%. What matters in the main job is the
number of wakeups. Besides reads there are 8 pings a second, appends, and the uplink's timer, whose writes are a ninth of the CPU.

| Not built | Why |
| --- | --- |
| Skipping the read that returns `EAGAIN` | All `read` calls are 4% of a cold peer. Go's poller clears readiness before each wait, and does not report a `FIN` that arrives with data, so a skipped read can lose a wakeup. |
| Smaller buffers for small messages | Only the bytes in use are touched. |
| Replacing the maps of calls | About 2% of a cold peer. |
| Longer sleeps on a limited uplink | Gaps near the gateway's probe delay would cause probes. |

A write that never waits had two consequences. A remote side could request TLS key updates without reading, and so block the reader inside
`crypto/tls`'s write lock, and with it a caller. Such records now wait for the next batch. And a reader that always finds
requests would never let a one-processor runtime poll its other connections, so after 16 reads without a wait it makes ordinary system calls,
which wake the monitor thread.

## Can a raw read silence a peer?

Yes. A raw system call keeps its processor, and on Linux 7.3 with ext4, `preadv2` with `RWF_NOWAIT` did three things that wait for a stalled disk.
We observed each operation, but did not stall a disk.

| Observation | Fix |
| --- | --- |
| It updated the access time, which is a journal transaction | `O_NOATIME` |
| A miss returned `EAGAIN`, but had started the I/O for 16 pages | `cachestat` first, about 2% of a cold call. Without it, every read takes the ordinary path. |
| A hit started the readahead of 64 more | `POSIX_FADV_RANDOM`. Other holders serve the next stripes anyway. |

`TestCachedReadStartsNoDiskOperation` checks all three. One case remains: a page that another program's readahead has marked.
The effect of no readahead on a rotating disk was not measured.

## The peer's checksum

The CRC was 1.8% of a large read, and its table a second system call. Bytes enter the page cache through an append or an ordinary read,
which both check them. The gateway authenticates each chunk and reports a corrupt copy in the same way whoever noticed it. So cached
reads skip the CRC, and reads from the disk and the scrubber keep it. Bytes that are damaged in the cache now cross the uplink before they are refused.

## Large reads

| Change | Own gain | Kept |
| --- | --- | --- |
| Encrypting a response from its own buffer, without the copy into a batch | About 4% (±2.5) | Yes |
| Batches of 48 KiB instead of 126 KiB | About 4% (±2); 63 KiB gains 1% and 32 KiB nothing | Yes |
| Stripes of up to 512 KiB for holders above 33 MB/s | +2.3 ±1.3% and +3.2 ±1.8%; 1 MiB gains no more, and 128 KiB loses 5.8 ±1.6% | Yes |
| Growing a stripe goroutine's stack early | +1.1 ±1.3% and +2.4 ±1.3% | Yes |
| Writing the response in pieces of 65,000 bytes | +2.8 ±1.0% | No: a cached read costs 621–711 µs instead of 564–620 |
| Admitting 3.5 times as many large reads at once | +3.0 ±2.4% | No: it weakens overload control |
| Socket reads of 50 or 293 KiB instead of 128 | −1.4 ±2.4% and +0.9 ±1.7% | No |
| Yielding after each large response, so that it is decrypted at once | Cryptography fell from 50 to 43% of the CPU | No |
| No limit on unsent kernel bytes | 50 to 48.5% | No |
| Huge pages for the gateway's heap | 49.3 to 50.0%, without the cost of creating them | No |
| Reno instead of this host's BBR | 45.0 to 45.8% | No |

A write of more than one 64 KiB packet makes TCP pacing arm a timer, which is expensive in a virtual machine. Timer
interrupts were 1.7% of all CPU on the peers and fell below 0.5% with single-packet batches.

Wrong guess: that the working set of 64 reads slowed every pass. AES-GCM and SHA-256 keep the same proportions as in the roofline's warm loop, because
sequential reads are prefetched, and with 8 connections cryptography had the same share as with 64 (43.9 and 44.2%). Only copies suffer.
So decrypting and hashing each chunk as it arrives could save about 2%, and was not built.

## What remains

| Part of an uncached 1.5 MiB read | Share | In the roofline |
| --- | --- | --- |
| SHA-256 and three AES-GCM passes | 53% | Yes |
| The socket from peer to gateway | 12% | Yes |
| The response's socket | 10% | No |
| Copies in and around `crypto/tls` | 5% | No |
| The peer's read from the page cache | 4% | No |
| Page faults, interrupts, scheduling and all other code | 16% | No |

The first five rows alone allow 77%. Sending pooled buffers without a copy is unsafe, because `sendfile` and `vmsplice` do not say when the receiver has read the pages.

## `cachestat` can undercount

On Linux 7.3 with all cores busy, `TestCachedReadEqualsRead` failed in 5 of 300 runs. `cachestat` reported one page fewer than the range had, and none evicted.
The peer then takes the ordinary path, so only the test was wrong to expect every call to be served. It now asks up to three times. A refused call loads
no page, so a later success shows that the count was wrong.
