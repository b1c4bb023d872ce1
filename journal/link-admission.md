# Admission by link capacity

**Problem.** At 2 and 5 times the uplinks' capacity, 30 to 41% of the capacity arrived in time, requests hung for 120 s, and recovery took minutes.
At twice the downlinks' capacity, 9 of a possible 200 uploads were acknowledged, and files had 12 copies without any churn.

No gateway sees a peer's whole load, so a local token bucket cannot work. Peers send the earliest deadline first, which under overload serves every read
just too late.

## Reads

`TestOverloadedUplinksKeepTheirGoodputAndRecover` runs in virtual time: 12 mock peers with log-normal uplinks and deadline queues, round trips of
20 to 120 ms, two gateways, 400 photos on five holders each. Goodput is the bytes in time over the sum of the uplinks; concurrent reads of one file
share a fetch, which flatters it by a few percent. The uplinks were 100% busy in every row from 2 on. Ranges are repeated runs.

| | Design | Goodput at 2x | At 5x | Light client in time at 5x |
| --- | --- | --- | --- | --- |
| 1 | Under pressure, ask each holder for its queue with a one-byte read, predict the time, and refuse | 0.52 | 0.11 | 0.05 |
| 2 | Under pressure, arrival order; refuse a read that has no chunk after 0.4 s | 0.90–0.92 | 0.84–0.87 | 0.83 |
| 2a | 2, without hedges | 0.94 | 0.85 | 0.82 |
| 2b | 2, with a longer stall timeout | 0.91 | 0.82 | 0.87 |
| 2c | 2, planning with idle capacities instead of observed rates | 0.79 | 0.69 | 0.88 |
| 3 | 2, and reads that have begun go first | 0.91–0.92 | 0.86–0.87 | 0.82 |
| 4 | 3, and new reads draw a random priority (chosen) | 0.94–0.95 | 0.96–0.98 | 1.00 |
| 4a | 4, without hedges | 0.93–0.95 | 0.96–1.00 | 1.00 |
| 5 | 4, with the predictions of [fetch-scheduler.md](fetch-scheduler.md) | 0.97 | 0.98 | 1.00 |

Design 1 was the first guess, and the worst. A read keeps only a short window at each holder, so a queue probably says little about the work that is already
admitted. It was dropped without tuning, because letting the queue itself answer needs no model.

The loss of designs 2 and 3 was not lateness: a trace showed 15 late reads among thousands. In arrival order, a holder starts the oldest waiting read,
which is the one about to be refused, and its chunk arrives after the refusal. Newest first would avoid that, but a relative deadline cannot express it. A random
deadline from a range much wider than the timeout has nearly the same effect, and old peers understand it.

The light client's 0.82 to 0.88 was probably the test's doing: it read the same files as the heavy client, and joined fetches that had the heavy client's
priority. From design 4 on it has files of its own. That inheritance remains in the product.

## Uploads

The collapse had two causes. All uploads advanced together, so all passed their stall timeout; and a timeout added holders, which added load.
Now a gateway has 4 MiB in flight to a peer, in arrival order; a target that is accepting any writes is not stalled; and new uploads wait before their intent while most targets are backlogged.
`TestOverloadedDownlinksKeepTheirGoodputWithoutExtraCopies` gets 29 of a possible 30 acknowledgements at 2x and at 5x, with no write to a spare holder.
The three changes were not measured separately.

## Corrections from the reference workload

| Finding | Change |
| --- | --- |
| Twenty reads from idle holders with slow uplinks or sleeping disks were all refused. | Only holders that have shown a queue raise the pressure. |
| An ordinary evening tripped the gate once: 5 refusals. Large photos rightly wait for over 0.4 s in deadline order. A read that had begun then kept its entry requests, starved, and held the gate shut. | Starvation takes half of the deadline. Overdue entry requests are cancelled and sent again. Downloads have a gate of their own. |
| The scan with 40% of the members online delivered 64% of the roofline's reads, because the lottery ignored size. | Short ranges enter first: 72%. |

A harsher simulation chose among the variants: three holders for each file, σ = 1 for sizes and uplinks. Cells are the share of reads in time, and the goodput in bytes. Each is one run, with noise of about 0.02.

| Variant | At 1.25x | At 3x |
| --- | --- | --- |
| Lottery alone | 0.70–0.75, 0.89–0.92 | 0.26, 0.93 |
| Short ranges first | 0.74, 0.86 | 0.61, 0.91 |
| Also resend entry requests | 0.75, 0.89 | 0.59, 0.95 |
| Also wait up to 1 s (chosen) | 0.78–0.80, 0.92 | 0.64, 0.95 |
| The same, up to 2 s | 0.78, 0.92 | 0.63, 0.96 |
| The same, and a read begins only with three chunks | 0.80, 0.91 | 0.65, 0.95 |
| The same, and short entries overtake long reads that have begun (six settings) | 0.78–0.80, 0.91–0.92 | 0.63–0.65, 0.94–0.96 |

The scan's target of 90% is missed. The roofline is a maximum flow that knows all requests, takes the smallest files, and ignores loss and slow start;
a lossy link carries 2 to 7 Mbit/s on a connection whatever its rate. How the gap divides between those causes and the admission was not measured.
