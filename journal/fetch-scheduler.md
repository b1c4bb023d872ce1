# Fetching from all holders at once

**Problem.** With full-size files, photos had a p99 of 1.3 s. The first scheduler cut a read into fixed stripes from estimates at its start, so
the slowest stripe set the time. On home links no estimate is good: uplinks differ a hundredfold, other gateways use them, and loss limits a TCP connection
whatever the uplink is.

**Design.** Holders pull. Each has a window of two round trips and gets more chunks as it delivers. Before each request, all open chunks are
planned, so a slow holder is left out if the others finish sooner without it. When no chunk is open, late ones are hedged.

## Wrong guesses

The player test (three holders at 3.2 Mbit/s, 100 ms, two stops that may waste 4 MiB) wasted 5.7 to 6.1 MB.

| Step | Wasted |
| --- | --- |
| Each fetch predicted its own requests. The read-ahead's fetches overtook each other by deadline, so each took the holders for late and hedged into the same queues. | 5.7–6.1 MB |
| The health table keeps one list of requests for each peer, in deadline order, and predicts from that. Hedges pay the price of a stable peer. | 5.3–5.9 MB |
| The real cause: the probe delay was one percentile for all peers, started at 25 ms, and needed 50 samples to reach a 100 ms round trip. Every holder was "silent" between two chunks. It is now at least 1.5 of the peer's own latency. | Under 4 MiB |

Hedges first ignored the price of stable peers. They then undid each choice of another holder at once, and pushed two uplinks from 83% busy into overload.

## Tuning on the reference workload

Seed 1, slow uplinks, 1.2 times the read rate, 40 s or 18,916 reads for each variant. Misses were too rare to compare, so the gateways logged the
photo fetches that used over half and over 70% of their deadline. A and B are two sets of machines.

| Variant | Set | Over half | Over 70% |
| --- | --- | --- | --- |
| Hedge for any gain of 20 ms, within an eighth of the bytes | A | 137 | 13 |
| Separate rate estimates for urgent and deferred requests, the urgent one with a lifetime of 30 s | B | 95 | 13 |
| **Priced hedges**: the required gain grows with the debt, and a reserve goes to chunks at risk | A | 34 | 1 |
| Priced hedges and separate estimates | A | 36 | 1 |
| The same with a lifetime of 1 s | B | 45 | 6 |

The budget had always been exhausted, by hedges that gained 20 ms, so none was left for a chunk stuck on a lossy link. Separate estimates gained nothing beside
priced hedges in two more pairs of runs (33 and 19 against 11 and 40), and were dropped. The budget went from an eighth to a sixteenth to save the volunteers' bytes;
the only run that isolated that change had a false overload, so its cost is not known.

Set A first showed 136 misses, of which the gateways had seen one. The rest arose between the gateways and three load hosts that took 160 MB/s each through a
user-space tunnel. With six load hosts they vanished, and all later runs of every system use six.

Photos of 4.5 to 8 MB had deadlines above 10 s, the floor for downloads, and waited up to 7 s behind them. Downloads now start at 20 s.

## Gateway CPU

With the Go client a gateway uses 8.2 s of CPU for each GB on the test machines, against 2.4 s for wholly uncached reads on loopback. A profile shows why: a home link delivers a few
packets at a time, and reading links and waking goroutines take 55%. Setting `SO_RCVLOWAT` to the rest of the current TLS record gave 9.3 s in its one run, and was dropped.

## The first final run failed

Seed 2 with slow uplinks missed 272 of 33,983 reads in its worst hour; seed 3 missed 4. Video downloads waited a median of 65 s. The first guess, that the cache's
frequency sketch aged too fast to admit a popular video, was wrong. The misses' holders showed the cause: different videos had nearly the same eight.

| Cause | Change |
| --- | --- |
| A planner's loads counted only committed files. Videos that were uploaded together all saw the same least loaded peers. The simulator commits at once, and could not show it. | A new volume's first file counts from its intent. |
| A download that was behind its pace got the earliest deadline among downloads. A 1 GB video that could never be in time so held all others to the point of lateness. | Downloads go by their file's size, smallest first. |
| In a queue of over 11 s, downloads overtook photos. | Their deadlines start at 120 s, beyond a request's timeout. |

The three were measured only together. [plain-http-runs.md](plain-http-runs.md) has the repeated runs; seed 2 is therefore no longer a held-out seed.

The player test then still wasted 3.5 to 4.4 MB, of which the read-ahead explains about 2. A hedge must now also gain the time that it occupies an uplink, which gave 2.1 to 2.7 MB
in 40 runs. That change came after the final runs.
