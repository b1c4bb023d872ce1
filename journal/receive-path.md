# Receiving from home links

## Problem

A gateway spent 7.4 to 8.0 CPU seconds for each GB read, against a roofline of 1.3. With one core for each gateway, `perf` gave these causes for `7a9061de`,
in two phases of 200 members and four gateways over HTTP/2 on an idle AMD EPYC virtual machine:

| Cause | s/GB |
| --- | --- |
| Sending to clients | 2.6 to 2.7 |
| The hop between gateways | 1.8 to 1.9 |
| **Receiving from home links** | 1.3 |
| **Scheduler; monitor thread** | 0.6 to 0.7; 0.3 |
| **Planning fetches, sending requests, opening chunks** | 0.65 |
| Disk cache; content hash; all else | 0.5; 0.4; 0.7 |

This page is about the bold rows. Counters showed why they are large. In ten seconds, a gateway received 200 MB from peers in 27,000 reads, answered 7,000 markers,
sent 2,700 requests and woke 5,000 times to revise a fetch's plan. Each such event runs with cold caches, and costs 15 to 30 µs. No function stands out.

## Measuring on a shared host

The development machine lost up to 36% of its time to the hypervisor, and equal phases differed by 15%. Giving two of four gateways a change and then the other two
still left 9% between equal builds. A starved link emulator also delivers larger bursts, which hides the cost of waking.

What worked was a factorial experiment in one run. Every process derives the state of nine switches from the wall clock, anew each 400 ms, and the gateways record their CPU time
for each period. A regression of its differences on the switches and on the bytes moved gives each switch's effect, with a standard error of 0.7 to 0.9 points
after 120 to 150 s. One switch did nothing, as a control. The runs had 120 members and four real gateways, each a third busy.

## Each change by itself

| Change | Gateways' CPU time: plain HTTP; HTTP/2; HTTP/2 with four processors each | Kept |
| --- | --- | --- |
| Control | +0.2%; +0.6%; 0.0% | |
| A marker announces the bytes before the next one, and the receiver sets `SO_RCVLOWAT` | **−6.8%; −5.3%; −6.2%**, and about 45% fewer `read` calls | Yes |
| A fetch sleeps until a request is due, and skips the silence check of a peer that has just answered | −2.2%; −0.2%; −1.1% | Yes |
| Responses that arrive together share one revision of the plan | −1.4%; −1.4%; +0.2% | Yes |
| The reader writes a marker's answer, without a goroutine | −0.3%; −0.2%; −1.2% | Yes |
| Parts under 24 KiB share a TLS record with their header and marker | +0.2%; −0.9%; −0.6% | Yes: it saves up to 44 bytes of the uplink for each write |
| Markers every 25 ms instead of 15 | −1.4%; −1.3%; −1.0% | No: households' p95 delay rose by about 1 ms, and by 1 to 4 ms at 35 ms |
| Probes every 50 ms instead of 25 | +0.3% | No |
| Writes of 112 KiB instead of 48 between gateways | +0.9% | No |
| `SCHED_BATCH` for the runtime's monitor thread | Not run; −2.2%; −0.2% | No: it relies on the order in which the runtime starts threads |
| A patched runtime that polls only every 4 ms, as a bound | Not run; −14%; −24% | No: it delays every request, see below |

On the idle machine, two consecutive phases without and with the first two changes gave 6.65 and 6.01 s/GB over plain HTTP.
These were tried only in such phases, which cannot show a gain under 10%:

| Change | Result |
| --- | --- |
| `MADV_HUGEPAGE` on the heap | 6.5 to 8.8 s/GB, against 6.0 to 7.8 without |
| Requests for 0.25 s of a holder's rate in downloads | The mean request grew only from 96 to 98–101 KB |

A handler can also lend its buffers to a response (`BorrowedPayload`), so that an owner no longer copies a segment. That copy and its page faults were 0.14 s/GB in the profile.

## Sleeping without biasing the controller

A peer takes the time at which a gateway reads a marker for the time at which it arrived. Any receiver that sleeps through a marker reports a queue that does not exist.

| Option | Outcome |
| --- | --- |
| Sleep until the response is complete, or a shared tick | The earlier prototype: −10%, but markers wait up to 20 ms |
| The same, with the kernel's receive timestamps | Not built. TCP reports one timestamp for each read, and merges queued segments, so a marker in the middle has none. |
| Sleep until the end of the TLS record or frame | [Tried earlier](fetch-scheduler.md#gateway-cpu). The first packet of each 5 ms turn still wakes the reader, and a turn has few more. |
| **The sender says where its next marker is** | The reader wakes exactly when there is something to do. It needs no negotiation: the number is in a field that earlier releases ignore. |

The sender's rule was already "after three turns, after 30 ms, or after the last byte", so the announcement only states it. The receiver gives up after 25 ms, which bounds the
delay of small messages and of an aborted response; about a quarter of the announcements end so. Peers of earlier releases announce nothing, and cost what they did.

`holdfast-lab household` at 5, 20 and 50 Mbit/s and at 20 and 70 ms, all variants at the same time. Cells are means of the six links for three seeds. The host was starved during the third.

| | Download: utilization | Its p95 delay, ms | With photos: utilization | Its p95 delay, ms | Photos, p50, ms |
| --- | --- | --- | --- | --- | --- |
| `7a9061de` | 85, 91, 80% | 12, 14, 20 | 92, 93, 82% | 25, 25, 25 | 272, 385, 433 |
| **Announcements** | 90, 91, 81% | 13, 14, 20 | 92, 91, 81% | 25, 23, 24 | 271, 377, 446 |
| Also the shared poller | 88, 90, 80% | 13, 13, 19 | 92, 92, 82% | 24, 23, 23 | 273, 370, 445 |

The first such comparison showed nothing, because the trials wrapped each socket to count its bytes, and the link then read it as a plain stream. They no longer do.

## The shared poller

Since the patched runtime gained 14%, `b0df49a7` built the part of it that delays no client: links with a round trip of 12 ms or more move to an epoll set of their own,
which one goroutine drains every 4 ms. The next commit removes it.

- It gained 6% in one crossover, whose error is as large, and 5% in one pair of phases. The process slept almost as often, because requests, timers and other gateways wake it too.
- On two starved cores, downloads beside photos used 56% of the uplink against 63 to 66% for `7a9061de`. That did not recur in the table above, and its cause was not found.
- It needs 350 lines that own a socket's descriptor, since closing it is the only way to take it from the runtime's poller.
- A busy gateway finds many links ready at each poll anyway, so the poller should add no capacity.

It may pay on gateways with many processors, where a wake-up also starts a spinning thread: with four, the patched runtime gained 24%. The poller was not measured there.

## Wrong guesses

- That wake-ups were 30%. They are with 32 processors for a nearly idle gateway. With one they are 10 to 15%, and the rest hides in every row as cache misses.
- That fewer markers would mean fewer reads. At 25 ms the reads fell by 1 to 3%.
- That the monitor thread could be kept asleep. Each ordinary system call after an idle period restarts about 60 polls at 20 µs, so a few disk reads a second suffice.
- That copies were the main loss. After the kernel's copy, a fetched byte is copied into and out of `crypto/tls` and decrypted twice. Both copies together cost 0.18 s/GB,
  and only a record layer of our own could remove them.

## Distance to the roofline

[A later profile](record-layer.md#distance-to-the-roofline) replaces this one. The aim was twice the third release's bytes for each CPU second, and 2.5 s/GB. Both were missed. With the changes of [HTTP/2](http2.md), [the hop](redirects.md) and
[the disk cache](disk-cache.md), [the main job](browser-runs.md#results-at-cfd084f0) takes 6.3, 6.6 and 8.5 s/GB against 8.0, 7.8 and 8.2: about five times the roofline.

The last profile is of a commit shortly before that one, on the loaded Intel development machine, with gateways that were a third busy:

| Cause | s/GB | Of which cryptography | Of which kernel |
| --- | --- | --- | --- |
| Receiving from home links | 1.54 | 0.14 | 0.57 |
| HTTP/2, names, lookups and handshakes | 1.52 | 0.22 | 0.52 |
| Scheduler and monitor thread | 1.20 | | 0.91 |
| The hop, and other calls between servers | 1.17 | 0.25 | 0.40 |
| Planning fetches, sending requests, opening chunks | 0.73 | 0.23 | 0.06 |
| Disk cache | 0.56 | 0.24 | 0.24 |
| Content hash | 0.42 | 0.42 | |
| All else | 0.54 | 0.01 | 0.08 |
| Total | 7.68 | 1.51 | 2.79 |

Cryptography alone exceeds the roofline, which has no content hash and no hop. Go's AES-GCM does not use the VAES instructions, with which OpenSSL is twice as fast, and `crypto/tls` takes no other implementation.
Most of the rest is paid for each event. A 1 MB read that misses is about twelve requests to peers and thirty markers, so the next large step is fewer and larger exchanges, or batching them in time.

These results of the final runs are not explained, and each is from one run:

| Result | What is known |
| --- | --- |
| Seed 4 cost 8.5 s/GB, more than the third release's 8.2 | The machine reported no more waiting for its host than in the other runs. Hit rate and hop were as with the other seeds. |
| With six gateways on three cores, both builds used 6.8 to 6.9 s/GB, and Holdfast missed 2,467 reads against 1,235 | It was the next phase on the same clusters. Holdfast's largest classes of misses were 503s, and the third release's were late reads. So no gain in capacity at saturation has been shown. |
| With slow uplinks, video downloads had a median first byte of 5.2 s against 0.3 s | A run has few of them, and one popular video decides the median. Gateways that fetch a cold range themselves no longer share the owner's fetch, which [did cost hits](redirects.md#hit-rate). |
| The runs of 120 to 150 s on 600 files had 17 to 34 late video downloads | They had no control on the earlier commit. |

The median upload was 87 ms for both this commit and `ba8cc53`, in simultaneous runs of 15 s with 60 members and `uploads=20`.
