# Pacing a peer without a setting

## Problem

A peer without `--uplink` let TCP fill the modem's queue. The household then waited 500 ms for every packet. Deadline order did nothing,
because responses waited in the modem and the kernel: beside one download, 59% of photos were late. Nobody knew a peer's uplink.

## Method

`holdfast-lab household` runs package `link` between one home and eight gateways, over the kernel's CUBIC and an emulated modem, in one
process without disks. Its pacer `none` sends as e21b538 does. The machine had 32 cores and a load average of 10 to 120 from other work.
Utilization is TCP payload over the link's IP rate, so 96.5% is the ceiling. Delay is the time-weighted p95 of the modem's queue.
Unless a count is given, a figure is from one run for each link. Windows and macOS were compiled, not run.

## Result

Ranges cover 1, 5 and 20 Mbit/s, round trips of 20 and 120 ms, 0.01% loss and three seeds. Both pacers ran at the same time.

| Scenario | TCP alone | Paced |
| --- | --- | --- |
| Download: delay | 111 to 501 ms | 13 to 30 ms |
| Download: utilization | 86 to 96% | 90 to 94%; **73 to 80% at 20 Mbit/s and 120 ms** |
| Photos at half load: delay | 95 to 497 ms | 13 to **33** ms |
| Download and photos: delay | 434 to 504 ms | 17 to **32** ms |
| Download and photos at 20 Mbit/s: photo p99 | 4.1 to 13 s | 0.8 to 1.5 s |
| Download: p99 of a small call at 1 Mbit/s | 2.0 to 2.4 s | 62 to 189 ms, with the round trip |
| Sending after a cancellation | 110 to 2,070 ms of the link | 30 to 145 ms: one round trip |
| Beside a call that takes 40%: delay in its first 30 s | 203 to 503 ms | 21 to **60** ms |
| Beside a CUBIC upload: the peer's share | 35 to 69% | 4 to 12%; **15 to 39% at 20 Mbit/s and 120 ms** |
| Utilization in the 5 s after that upload | 90 to 96% | 76 to 91% |

Late photos at 5, 10 and 20 Mbit/s, 60 and 120 ms, with four seeds: 1,019 of 1,740 fell to 17 beside a download, and 100 of 2,884 fell
to 74 without one. Without a download, p99 is often worse (up to 6.2 s against 4.5 s at 5 Mbit/s and 60 ms), because a late photo goes last.

Real processes agreed. Behind 1, 5 and 20 Mbit/s at 40 ms, saturated e21b538 peers had 490 to 505 ms. New peers had 11 to 17 ms with
e21b538 gateways, and 12 to 33 ms with new ones. e21b538 peers served new gateways as before.

### Misses

- **One connection does not fill a long or lossy path.** At 20 Mbit/s and 120 ms, twelve more runs gave 56 to 92%, median 85%, against
  95% for TCP alone. CUBIC's window grows only to what is in flight, so each random loss takes it below the path's size; a full modem hides that.
  At 0.5% loss, TCP carries about 2 Mbit/s at 120 ms and 7 Mbit/s at 20 ms, with or without pacing.
- At 1 Mbit/s, 120 ms and 0.5% loss, the delay is 32 to 43 ms. One packet takes 12 ms there.
- A fivefold fall of the capacity fills the queue twice, for some seconds, before it is believed.
- The first measurement is 85 to 107% of the link up to 20 Mbit/s, with rare outliers of 64% and 124%. From 100 Mbit/s, or on a long lossy path,
  it is often a lower bound, down to 27%. Reads raise it.

## Control law

Both designs used the same markers, probes and first measurement. Runs lasted 90 s, or 8 s in the last two rows.

| | LEDBAT's window, paced, 15 ms target (`2b3658c`) | **Remembered capacity** |
| --- | --- | --- |
| Download: delay | 33 to 103 ms | 11 to 22 ms |
| Download: utilization | 81 to 95% | 83 to 95% |
| Beside a call: delay | 22 to 171 ms | 15 to 38 ms |
| Utilization after the household's upload | 61 to 85% | 86 to 90% |
| Utilization after the link becomes five times faster | 33 to 92% | 44 to 92% |

LEDBAT aims at a standing queue. It also expects feedback for every packet, and here it gets one filtered value in 60 ms, so it oscillates.
Its law applied to a rate instead of a window was worse (32 to 500 ms), but that trial also had a bug that reset the rate.

The chosen controller treats a queue as a measurement: while one exists, the delivery rate is the capacity. It drains the queue, resumes at 96%
and probes upwards, at first by 1.5% for each round of feedback. If backing off does not drain the queue, the queue is the household's, and
the capacity is kept for afterwards.

## Feedback

- Pongs cannot acknowledge bytes: they are merged, and also sent unasked.
- An empty request with an unknown method makes an e21b538 gateway close a connection that has not yet said Hello. An oversized, aborted request is
  rejected by its link layer at once, so a marker has that form.
- A marker behind data also waits for TCP's window, for several round trips in slow start. A probe on an idle connection sees only the modem.
- The receiver's timestamp separates the two directions. Bounding the one-way delay by the round trip's removes clock drift without a filter.

## Each change by itself

| Change | Before | After |
| --- | --- | --- |
| A connection beyond its estimated window gets only spare turns | Photo p99 10.5 s (5 Mbit/s, 120 ms, 3 runs) | 8.0 to 8.6 s |
| In slow start, no more than fills the path | Delay 51 to 66 ms (the same) | 28 to 32 ms |
| Below 32 Mbit/s, also no more than the estimated window | Delay 34 to 40 ms (photos, 20 Mbit/s, 120 ms, 4 runs) | 23 to 28 ms. Late photos were equal (72 and 74), but the worst of 12 downloads fell from 78% to 56%. |
| The same at 100 Mbit/s (rejected) | Photo p50 175 ms | 250 ms |
| Smaller first windows of padding, and smoothed delivery rates | First measurement failed at 1 Mbit/s in 14 of 16 trials | In 0 of 16 |
| A measurement may exceed the pacing rate | Under bursts the capacity sank to 84 to 87% | 92 to 98% |
| A fast link believes only probes | A real 100 Mbit/s peer with two links measured 55 to 68 | 103, but a delay of 52 ms when both links are saturated |
| Gateways pace their data to a peer | Downlink delay 45 to 202 ms; photo p50 meanwhile 350 to 3,580 ms | 9 to 61 ms; 213 to 1,527 ms |

The last change halves the speed of a long transfer to a lossy peer at worst (from 94% to 46% of the downlink, or from 54% to 20%), because the gateways
ran BBR. It was kept since a downlink has eight times the uplink's rate. It starts after twelve round trips, so it affects repairs and videos, not single photos.

One of two 500 Mbit/s trials was throttled on the overloaded machine (photo p99 23 s) before fast links believed only probes. It did not recur in two more.
With four busy loops on its core, a 100 Mbit/s peer's capacity sank from 96 to 82% in 30 s, so a short queue lowers a fast link's capacity only if
two measurements in a row agree. Ignoring short queues altogether was wrong: a property test found an estimate that stayed 14% too high.

## Kernel queues

`--tbf-burst` replaces the emulated modem with the kernel's `tbf`, one hop from the peer, and the delay is then that of the household's echoes. It revealed
[three faults](bugs/household-queue-fills.md). Each row has the scenarios `photos` and `mixed`, for 30 s on three new seeds, with old and new alternating.
They ran on three cores of a machine with a load average of 200 to 550, which the echoes include. Delays are the median and the worst of the trials' 95th percentiles.

```sh
holdfast-lab household --pacers adaptive --scenarios photos,mixed --tbf-burst 131072 --uplinks 2,5,20 --round-trips 0s,40ms,120ms --seed 11
```

| Mbit/s, bucket, gateways | Round trip | Delay in ms, 67e65ec4 | Fixed | Utilization in `mixed` | Late photos |
| --- | --- | --- | --- | --- | --- |
| 2 to 20, 4 kB, 8 | 0 | 456, 507 | 12, 18 | 96 to 96% | 137 to 22 of 678 |
| | 40 ms | 20, 32 | 20, 25 | 93 to 94% | 21 to 21 |
| | 120 ms | 28, 38 | 28, **35** | 91 to 92% | 42 to 38 |
| 2 to 20, 128 KiB, 8 | 0 | 637, 995 | 10, **80** | 97 to 97% | 196 to 23 of 678 |
| | 40 ms | 24, 307 | 16, 29 | 96 to 96% | 22 to 24 |
| | 120 ms | 42, 260 | 15, 26 | 95 to 95% | 31 to 25 |
| 60, 32 KiB, 2 | 0 | 77, 343 | 13, 18 | 96 to 96% | 0 to 0 of 1,543 |
| | 40 ms | 51, 104 | 21, 24 | 82 to 89% | 0 to **25** |
| | 120 ms | 95, 145 | 22, 24 | 73 to 73% | 0 to **4** |
| 100, 32 KiB, 8 (and one trial at 500) | 0 | 41, 71 | 18, 23 | 96 to 96% | 0 to 0 of 4,113 |
| | 40 ms | 23, 27 | 23, **31** | 72 to 73% | 0 to 0 of 2,556 |
| | 120 ms | 21, 24 | 24, 25 | 64 to **58%** | 7 to 0 |

Of 145 trials, 80 exceeded 30 ms before and 8 do now. Late photos fell from 456 to 182 of 17,900.

As real processes, 16 default peers of 3 to 155 Mbit/s served 32 reads of 1.2 MB a second to two gateways, behind buckets of 32 KiB without added delay. Their households' pooled
95th percentile fell from 127, 370 and 116 ms to 11, 14 and 9 ms, and the worst household had 17, 30 and 28 ms. No read missed in either version, and the median read
fell from 49 to 122 ms to 25 to 43 ms.

| Change, by itself | Before | After |
| --- | --- | --- |
| Pace every path that leaves the host (4 kB bucket, round trip 0, 2 to 20 Mbit/s) | 490 to 504 ms | 10 to 18 ms |
| Average delivered bytes over at least 20 ms, so that padding can fill a short path | First estimate at 500 Mbit/s: 9% | Not measured by itself |
| Estimate the bucket (128 KiB, 2 and 5 Mbit/s) | 20 to 216 ms | 0 to 24 ms |
| Take the modem's part of a delay from TCP's own round trip (60 Mbit/s, 1 or 2 gateways) | 11 to 104 ms | 8 to 39 ms |
| The same while the capacity is unknown (2 gateways) | 15 to 39 ms; the first measurement failed in 4 of 6 trials at 5 ms | 10 to 24 ms; it failed in 0 of 16 |

The first version ignored buckets under 20 ms of the rate. The property test found one of 18 ms that raised the delay to 39 ms at a round trip of 117 ms, so the limit is now 4 ms.
That change came after the tables above. With it, 3 of the 18 trials at 120 ms and 4 kB exceeded 30 ms, with 33, 33 and 39.

Two portable replacements for TCP's round trip failed. Believing every steady sample of a fast link gave up to 153 ms, and false alarms lowered the capacity to 27%.
Believing those at over 88% of the capacity left up to 97 ms. A link that is on the peer's own subnet was not exempted, because a bridged shaper looks the same.

### Misses

- At 120 ms behind a small bucket, 6 of 18 trials had 31 to 35 ms, as before. Overlapping slow starts are the suspected cause; it was not traced.
- One trial at 2 Mbit/s had 80 ms, which was not traced either. A bucket is known only once it has caused a queue, and is not stored across restarts.
- Only Linux reports its round trip here. On Windows and macOS, a link above 32 Mbit/s whose connections are all busy keeps the delays of up to 104 ms.
  `SIO_TCP_INFO` and `TCP_CONNECTION_INFO` would serve, but could not be tested.
- A fast link that is now paced has the [small CUBIC windows](#misses) of a slow one. With two gateways at 60 Mbit/s that made photos late: 25 in one trial above, and 53 of 320 in an earlier one at 120 ms.
- A gateway on the peer's own network is now paced with the uplink, and its samples can hide the modem's queue.

## Idle traffic

| Source | MB a day | Basis |
| --- | --- | --- |
| Heartbeats on two links | 4.0 to 4.3 | IP bytes of real peers over 30 s |
| Measurement | 0.2 to 8.8 each time | IP bytes; once for each session over four hours, and daily |
| Random audits | About 36 | Computed from their budget of 32 MiB |

The budget buys 512 audits of 64 KiB a day. They find a peer that silently lost everything in about three minutes, and one that lost 1% in about five hours.
One lost copy among a peer's 53,000 takes about 100 days, unless a read finds it first.
