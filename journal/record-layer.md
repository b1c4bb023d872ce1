# The TLS record layer, AES-GCM and the runtime

Code: `internal/base/rawsocket`, `internal/base/hugepages` and `internal/protocol/link/threshold.go`.

## Problem

The target was twice the third release's bytes for each gateway core. [The last attempt](receive-path.md#distance-to-the-roofline) reached 1.0 to 1.3 times, and showed no gain on busy cores.
A new profile of `b350de86` put 20% of the CPU time in Go's AES-GCM, 10% in SHA-256, 8% in `memmove` and 27% in the kernel. No other function of Go had 1%.

## Result

**The target is missed: 1.3 to 1.4 times with HTTP/2, and 1.0 to 1.25 times with plain HTTP.** The gain now also holds on busy cores.

Both builds ran at the same time, each with its own cluster on 16 cores of an idle 32-core AMD EPYC virtual machine. Holdfast is `0b10f956`. Cells give seeds 31, 32 and 33, which nothing was tuned on.

```sh
holdfast-lab reference --members 200 --files 1500 --gateways 2 --seed 31 --preload-delay 6s --warmup 6s --duration 16s --drain 3s \
    --directory /dev/shm --phase steady --phase steady,protocol=http,reads=1.2
```

| | HTTP/2 | The third release | Plain HTTP | The third release |
| --- | --- | --- | --- | --- |
| MB in time for each CPU second | 233, 221, 226 | 177, 154, 172 | 255, 265, 263 | 249, 213, 211 |
| Ratio | **1.32, 1.44, 1.31** | | **1.02, 1.24, 1.25** | |
| CPU seconds per GB | 4.3, 4.5, 4.4 | 5.6, 6.5, 5.8 | 3.9, 3.8, 3.8 | 4.0, 4.7, 4.7 |
| The gateways' cores were busy | 59 to 71% | 86 to 90% | 55 to 62% | 67 to 77% |
| Misses, of 4,200 to 5,400 reads | 0, 0, 0 | 6, 1, 0 | 0, 0, 0 | 1, 4, 5 |
| Byte hit rate | 53, 53, 55% | 55, 54, 59% | 47, 53, 49% | 60, 54, 50% |
| Households' added delay, p95, ms | 19, 20, 15 | 16, 15, 13 | 20, 17, 16 | 17, 17, 14 |

No run had a violation. The phases were short and had no churn or kill, and two gateways have a smaller hop than six. Neither build was driven to its limit.
The ratio of 1.02 goes with a hit rate that was 13 points lower. The hit rate was lower in all six phases, and [declining](redirects.md#hit-rate) is the suspected cause.

## Method

The development machine, an Intel Xeon, had a load average of 50 to 250 and no performance counters. One build's cost varied between 4.4 and 6.1 s/GB within minutes.
So two clusters with the same seed ran at once, and their gateways shared the same two cores. Then the clusters swapped the builds. Each had 60 members, 300 files, two gateways and phases of 12 s.
A figure is the geometric mean of the two ratios. Repeats differed by up to 2.3 points, so **a gain under 2% is not established**.

## Each change by itself

Figures are the change of the gateways' CPU time for each byte, over HTTP/2. Those marked * were measured while the record layer below was in place, so their share of today's cost is about a sixth smaller.

| Change | Gain | Kept |
| --- | --- | --- |
| AES-GCM with VAES, and a TLS record layer that uses it | **−16.4%** | [No](#the-record-layer) |
| Raw system calls for clients' sockets, and for disk reads that the page cache serves | −4.4%*; plain HTTP −2.6%* | Yes |
| Huge pages for the first 256 MiB of the heap | −4.8%*, −2.5%* | Yes |
| A reader of a home link sleeps until the end of its frame or record, also without an announcement | −2.0%, −3.2% | Yes |
| Reads that share a fetch hash it once | −1.2%*, together with a change of the record layer | Yes: a tenth of the reads shared a fetch |
| A timer slack of 1 ms for all threads, which slows the runtime's monitor thread | −4.7%*, but −1.0%* after the raw calls | No: a blocked disk read would keep its processor for 1 to 2 ms |
| Huge pages for the program's code | −1.4%, −1.7% | No: it maps 38 MB, and needs a recent kernel |
| Profile-guided optimization | −1.2%* | No: its build took 5 CPU minutes |
| Markers every 20 ms instead of 15, and probes every 50 ms instead of 25 | −0.7%, −0.6% | No |
| Writes of 288 KiB to clients instead of 144 | +0.1% | No |

This kernel has no kernel TLS. tmpfs refuses `RWF_NOWAIT`, so cached reads omit it there, and the lab's disks in memory now take the same path as a page cache does.

Huge pages raise an idle gateway's anonymous memory from 8 to 26 MB. Raw calls could let one goroutine keep a gateway's only processor, so a small request was timed while an idle gateway
with one processor verified a cached file of 500 MB. On the loaded machine, its median was 73 and 85 ms before the changes and 82 and 102 ms after them, and the slowest of 40 took 324 and 290 ms.

The new wake threshold changed no household's delay beyond the noise. In `holdfast-lab household`, at 5 to 50 Mbit/s with downloads and photos, p95 was 9 to 28 ms with it and 11 to 26 ms without.
That was one run of each, with the record layer in place.

## The record layer

Go's AES-GCM encrypts one block with each instruction, and `crypto/tls` takes no other implementation. Two packages replaced both, and were removed again by `c6294675`.

| Commit | Content | Result |
| --- | --- | --- |
| `451154f7` | AES-GCM in 280 lines of assembly, with AVX-512 | 9.7 GB/s against 3.2 with AES-128, and 7.5 against 2.9 with AES-256 |
| `ebd075ad` | The records of TLS 1.3, in 680 lines. `crypto/tls` did the handshake and gave up its keys through the key log. | −16.4%, together with the cipher |
| `d396d097`, `b2c96ef2` | Encrypting from the caller's buffer, and decrypting into it | 0.07 s/GB for encryption in a microbenchmark; within the noise in the cluster |

They agreed with the standard library under fuzzing, and talked to `crypto/tls` and OpenSSL. They lost for another reason: the cipher would be under every stored byte and the record layer on a public port,
and this project would have to review and maintain both. Its rule is to keep cryptography in well-kept libraries. With them the ratio would be about 1.6 (computed), which still misses the target.
If Go's AES-GCM adopts VAES, a new toolchain brings most of that gain.

## Wrong guesses

- That markers cause most wake-ups. Counters showed 6.3 wake-ups for each response of 130 KB, and over half had no marker. Links are idle between requests, so presumably most responses arrive in TCP's slow start,
  a few packets at a time, and outlast their announcement of 25 ms. A longer one would delay small messages and the detection of silent peers.
- That copies are cheap beside encryption. A copy to memory that is not in the CPU's cache took 0.18 s/GB, and the fast cipher wrote there in 0.14.
- That garbage collection or page faults matter. The collector had under 0.1% of the samples, and with huge pages the faults have 0.5%.

## What the lab charges

The measurement was not changed. A gateway pays for some work that is not its own: 3.1% for delivering loopback packets to its clients and to other gateways, 0.6% for the lab's packet counters,
and 1.2% for the lab's scrapes of its metrics. Go's HTTP/2 client also sends many more window updates than a browser, and reading clients' frames takes 3%.
It does not pay for the delivery of home links' packets, which runs in the emulator's process, or for a network card's interrupts.

## Distance to the roofline

The roofline is 1.3 s/GB, or 1.0 without TLS to the clients. The runs above are at 3.3 to 3.5 and 3.8 to 3.9 times that. This profile of the final code is from the development machine,
with two gateways that were 45% busy, a hit rate of 50% and 0.28 bytes between gateways for each byte read. That run had four copies of each file, and 36 of its 4,107 reads missed, which was not examined.

| Cause | s/GB |
| --- | --- |
| Receiving from home links | 1.12 |
| Sending to clients | 0.90 |
| Planning fetches, sending requests, opening chunks | 0.57 |
| The hop | 0.55 |
| Content hash | 0.49 |
| Scheduler and monitor thread | 0.46 |
| Reading the disk cache | 0.23 |
| Reading clients' frames, and handshakes | 0.20 |
| All else | 0.58 |
| Total | 5.10 |

Of that total, cryptography is 1.54, the kernel 1.38 and copies in user space 0.42. Together they are 3.3, and the target on that machine is about 3.5 (computed).
So it cannot be reached by tuning the remaining Go code. It needs a faster cipher together with a higher hit rate or fewer hops. A missed byte costs 4 to 5 s/GB, a hop 2 and a read of the disk cache 0.7.

## Beside nginx

[Performance](../docs/performance.md#one-gateway-beside-nginx) has three runs of `0b10f956`. They are from the loaded development machine, because the idle one lacked nginx, and no older build ran beside them.

| Ratio to nginx, for which the target is 1.0 | HTTPS with HTTP/1.1 | HTTP/2 |
| --- | --- | --- |
| From memory | 0.64 to 0.68 | 0.60 to 0.71 |
| From the disk cache | 1.09 to 1.16 | 1.15 to 1.25 |
| From peers, against a miss that nginx stores | 1.15 to 1.28 | 1.19 to 1.25 |

Only reads from memory meet the target. The ratio for misses is worse than the earlier 1.05 to 1.22, although their own cost fell from 2.8–3.5 to 2.7–2.9 s/GB: nginx's fell further on this machine.
The difference is work that nginx does not do. Authenticating the disk is 22% of a read from it, and the content hash and the file's decryption are 45% of a miss.
