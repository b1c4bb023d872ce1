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
