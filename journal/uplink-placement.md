# Placement by uplink, and the steady state

## Problem

Reads could use about half of the online uplinks, because placement nearly ignored them, and what it did use was declared: a default peer counted
as 1 Gbit/s. The headline "23% of Carbonite's repair" also described only the first 60 days, at half of the archive's read load.

Everything below is simulated. Repair is in percent of stored bytes per day. *Low* is file-time under 4 Mbit/s online, and *late* the share of reads
that miss their deadline in a queueing model, both in ppm. [The policy's page](policy-evaluation.md) has the held-out results and the trade-off curve.

## Method

`holdfast-lab evaluate` reports every target. All choices were made on generator seeds 101 to 110 and the named traces; seeds 11 and 12 were run to
completion once, afterwards. Parameters were varied in throwaway builds, mostly in two-level orthogonal designs of 32 to 96 runs, because changing one
at a time drowned in noise: between runs on one trace of 1,000 peers, unreachable time varies by about 20% and late reads by a factor of two.
Between traces, repair varies from 2.8 to 4.9 under one policy, so the 60-day scenarios have 4,000 peers.

Two changes to the simulator alter the figures of all policies, Carbonite included:

- Reads are divided in proportion to idle uplink, like the new fetch scheduler's, instead of going to the fastest holder. A first version filled the
  peers in one pass, which saturates them more than the fixed point does (Carbonite on slow uplinks: 8.4 against 3.3 ppm unreachable).
- A transfer that loses its last source keeps the files that it copied, as in the coordinator. That took Carbonite from 2.5 to 2.0 ppm.

## Why the advantage decays

| First 60 days, then the last quarter of a year; tiered uplinks, seed 11 | Holdfast | Carbonite |
| --- | --- | --- |
| Replacing a destroyed copy | 2.22, 3.95 | 3.65, 6.13 |
| A holder away for over 18 hours | 1.88, 0.21 | 8.84, 0.47 |
| Routine absences | 0.15, 0.01 | 1.28, 0.02 |
| Incomplete transfers and verification | 0.04, 0.06 | 0.38, 0.25 |
| Copies destroyed | 3.66, 4.47 | 5.48, 6.69 |
| Mean copies | 8.2, 7.9 | 11.2, 11.8 |

Holdfast does not get worse: Carbonite gets better. It spends its first months growing from 8 copies to 12. After that, both only replace what is
destroyed, which is 0.5% of the copies each day, so the ratio of their repair is the ratio of their copy counts. The lower bound, three copies, is 1.5%.
A ratio of 0.4 therefore means about five copies. Raising the price of a repair 250-fold reached 5.8 copies and a ratio of 0.39 to 0.43, with about 400 ppm
unreachable. The oracle, which repairs only just before a gap, sank to 4.1 copies and lost files. The generator's lifetimes are exponential and the same for
all peers, so no choice of destination can lower the 0.5%. That target is out of reach on these traces.

## Each idea's own gain

Each row removes one thing from the final policy. The 60-day columns are means of four traces, two of each population, at half of the archive's size.
The year is one slow trace at a quarter of it, so only its large differences count.

| Without | 60 days: repair | Unreachable | Low | Usable, % | Last quarter: repair | Unreachable | Low | Late | Usable, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Nothing | 5.18 | 0.84 | 0.9 | 94.5 | 4.97 | 2.2 | 2.9 | 18 | 93.0 |
| Coverage price | 4.72 | 1.04 | 1.1 | 61.4 | 5.29 | 3.2 | 4.6 | 32 | 72.0 |
| Discount for missing a read's deadline | 5.15 | 0.76 | 2.5 | 94.2 | 4.81 | 2.5 | 8.9 | 102 | 91.4 |
| Discount for departing during a repair | 5.04 | 0.94 | 1.0 | 93.6 | | | | | |
| Transfer time that grows with the source's load | 4.77 | 1.26 | 1.4 | 94.3 | 4.78 | 4.4 | 4.9 | 29 | 92.0 |
| Ignoring holders under 4.5 Mbit/s when deciding to wait | 5.16 | 0.81 | 1.1 | 94.6 | 4.85 | 2.8 | 5.1 | 14 | 92.9 |
| Lower repair price for weak sets | 4.91 | 0.82 | 0.9 | 94.4 | 4.80 | 3.2 | 3.6 | 87 | 92.0 |
| Prices relative to the repaired set's cost | 5.18 | 0.87 | 1.0 | 94.6 | 4.97 | 3.8 | 5.0 | 29 | 93.4 |
| Bands by uptime instead of online hours | 5.22 | 0.81 | 0.9 | 94.6 | 4.95 | 2.2 | 3.4 | 10 | 93.4 |
| Fair share that follows the uplink | 5.16 | 0.86 | 1.0 | 95.1 | 5.00 | 2.4 | 2.5 | 25 | 94.2 |

- **Coverage** comes from Hall's condition: a peer can fill its uplink only if its share of the volumes is at least its share of the online uplinks.
  The price acts only below a multiple of that, and is scaled by the share of the set's reads that the other holders leave. That one product does the work of
  an earlier prototype's price per uplink and its set cost for spreading fast peers.
- **The weak-set price** only moves along the trade-off curve over 60 days, as [the previous entry](policy.md) found, and was dropped at first. It pays in the
  steady state: at equal repair (4.72 and 4.75), it gave 1.8 ppm unreachable and 27 late, and a lower price for all sets 2.6 and 69.
- **Bands by online hours** rank a new always-on peer low for weeks. With faster turnover, the stable 5% then reached 15.4% of the bytes, against 14.3%.
- **The fair share** matters in a young cluster, where disks are empty and a small quota would cap a fast peer. With 300 peers and one burst of uploads, late reads
  in the hour after the evening's departures were 289 ppm with a share by uplink (full at 200 Mbit/s), and 7,515 without. With all uplink terms off, that cluster is overloaded in every hour.

## Tried without gain

Figures are repair / unreachable ppm over 60 days, against 5.18 / 0.84 unless stated.

| Idea | Result |
| --- | --- |
| Destinations by expected lifetime, with tenure as its predictor | 5.21 / 0.78. The generated traces have no such signal; real volunteers may. |
| Per-peer expiry: no survival after six of the peer's mean absences | 5.27 / 0.74. Full survival until the timeout gives 5.19 / 0.79. |
| History of 14 or 5 days instead of 42, when 30% change their habits | Tiered 5.34 / 0.64 and 5.40 / 0.56, against 5.44 / 0.64. Forecasts are not the problem: the sets were chosen for the old habits. |
| Target 9, spare 3 | 3.84 / 0.61, but the ninth copy adds about 2.1. No difference after a year. |
| Target 7, spare 5 | 6.83 / 1.12 |
| Dropping the worst holder, instead of the newest, when one returns | The latter gives 5.19 / 0.67. Few volumes are at the limit: verification is under 1% of repair. |
| A separate set cost for low uplink, the expectation of `exp(-uplink/scale)` | With faster turnover, 18 to 28 ppm low at best, against 2.9 for a larger discount, and a further dot product |
| A penalty for a second fast holder | Usable uplink on `synthetic-evening` fell from 77% to 62 to 67% |
| A price on high coverage, or on the days needed to send a peer's load | Within noise once slow peers have a discount. The latter was removed. |
| Shrinking daily patterns, because habits change | 4.47 / 3.3 against 4.40 / 2.6 |
| 192 candidates for a repair; five swap passes | Under 2% |
| Planning every 5 s instead of 30 s | Within noise |

Volumes of 64 MiB give 4.67 / 0.65, but quadruple the coordinators' volume records, which was not measured at the archive's size. The default stays.
Without reads, unreachable time halves, so that is the most that priority for a last copy's repair could gain. It would delay reads to save about 1 ppm, and was not built.

## Wrong guesses

- Halving the weight of a zone's outage looked free, since ordinary traces have none. `outages` then showed twice the unreachable files when the
  largest zone fails (2,619 against 1,278 ppm), because fast peers displace distant ones. The weight is now twice the old one, which gives 1,159 for 1 to 3% more repair.
- The first version had 3 late reads in a million over 60 days. A variant tuned on 60 days had about 1,200 after a year on slow uplinks: by then repair has placed most
  copies, and it filled slow, steady peers. Sixty days do not show what a placement rule does.

## Choice

One setting meets every 60-day target on a tiered tuning trace (ratio 0.249, 0.81 ppm, 87% usable). After a year it has 83% usable, and on slow uplinks 530 ppm of late
reads in the worst hour, five times the main job's target. The default has 55, for 4 to 8% more repair in the steady state and a quarter more in the first 60 days.
The archive lives in the steady state, and the miss rate decides, so the default misses the 60-day repair target.
