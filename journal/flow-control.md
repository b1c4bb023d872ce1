# One flow control for all groups

## Problem

At 84 shards, a coordinator or log store [never caught up](bugs/catch-up-never-ends.md) on a slow link. Each group limited only itself, to 32 MiB of entries or 1 MiB of a snapshot, so 85 of them queued
over a minute of a 10 Mbit/s link.

## Options

| Option | Verdict |
| --- | --- |
| Drop Raft's appends, and build them from the log when the link has room | Not built. It reads each entry twice, and must know which entries are on the disk yet. Holding Raft's own appends costs about 1 MiB for each lagging group instead. |
| A fixed window | Not built. 64 KiB would limit a link with a round trip of 80 ms to 6 Mbit/s, and 1 MiB delays heartbeats by 0.8 s at 10 Mbit/s. |
| A window that follows the calls' latency | Not built in that form: a slow sync would shrink it, although that queues nothing in the network. |
| The same, with a ping behind each call that takes over 50 ms | **Chosen.** The earlier of the two answers counts. |

A first window of 128 KiB queued 300 to 350 ms in the model of `flowcontrol`'s tests, with two hosts on 10 Mbit/s and five on 25. With 64 KiB it is 180 to 250 ms there, and up to 435 ms with a slow disk. With two hosts on 100 Mbit/s it is usually 250 ms, but the order of simultaneous events made it up to 334 ms in 2,000 runs with the race detector, so that scenario is bounded by 400 ms. One bound of 700 ms for all scenarios was a mistake, which a model tester found: most mutants of the window passed it. No scenario needed the window to shrink, which `TestWindowShrinksWhenTheLinkRateFalls` now checks.
Tying the overlap of a store's appends to the window was a mistake, because the window stays small on a fast link with little traffic.

## Results

`tools/measure-catch-up.py`: real processes on four shared cores, 84 shards, 162 to 167 uploads a second, and a TCP proxy as the link. A returned server lacks 126 MB of entries, and an emptied one 101 MB of
snapshots. Each cell is one run, until `/healthz` is 200, and gives the multiples of the least time and of the least bytes. The least counts the steady traffic of 1.5 to 3 Mbit/s. It is an estimate,
which is why some are below 1: a store's size of an entry includes its hash.

| Server | 10 Mbit/s | 25 Mbit/s | 100 Mbit/s |
| --- | --- | --- | --- |
| Returned coordinator | 126 s; 0.94, 0.93 | 48 s; 1.04, 0.96 | 17 s; 1.62, 1.00 |
| Emptied coordinator | 112 s; 1.01, 1.01 | 37 s; 1.00, 0.99 | 8.7 s; 1.04, 1.00 |
| Returned store | 113 s; 0.95, 0.94 | 43 s; 0.99, 0.97 | 11 s; 1.06, 0.99 |
| Emptied store | 102 s; 1.07, 1.06 | 36 s; 1.02, 1.02 | 8.6 s; 1.04, 1.01 |

Two cells were repeated, because the busy machine had reached only 117 and 135 uploads a second. Their times were within 2% of these.

A later run at 25 Mbit/s, on an overloaded machine that reached only 147 and 125 uploads a second, took 46.5 s for a returned coordinator (1.02, 0.96) and 47 s for a returned store (1.08, 0.96).

`BenchmarkPropose` with three voters on tmpfs, in six alternating runs, shows no change beyond the noise. The median latency was 0.26 to 0.32 ms before and 0.22 to 0.35 after with one client, and 0.59 to 0.98 against 0.69 to 1.15 ms with 64.

## What 84 groups still cost

With three coordinators and three stores, each coordinator used 0.07 cores when idle, and 0.41 at 167 uploads a second. Those made 700 entries a second, so an entry costs each replica about 0.5 ms, and 14 messages in all.
Applying and the Raft loop each take 16% of that profile, the write-ahead log 14%, reading sockets 11%, and writing them 10%.

Nothing here halves that, and nothing was changed. Deliveries without a response would save 4 of the 14 messages, but need a new kind of frame. Sending at once to only a quorum would save about 5, but
raises the commit latency. The larger factor is the 4.2 entries of each upload.
