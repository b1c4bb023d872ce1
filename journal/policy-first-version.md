# First version of the placement and repair policy

## Problem

The design's four steps had a model but no implementation that was fast enough for a million volumes, or that handled unknown
presence, missing labels and clusters of three peers.

## Decisions

- **Outages to first order.** Zones and networks overlap, so the exact expected cost does not factor. The cost of a set is its
  independent cost times one scalar that sums the outage terms. Scoring a candidate is one product of 24 slots.
- **A merged group takes its representative's zone and network.** A group then always equals one pair of zone and network, so three
  holders can always meet all three spread requirements, and a greedy construction finds them.
- **The load limit is a price.** A peer above it costs more than any peer below it, and a search whose sample has no peer below it
  scans all peers. A rare zone is always found, and load never causes a refusal.
- **Newcomers never justify waiting.** With a high floor, the product of several prior departure probabilities is below the risk
  threshold, although nothing is known about those peers.

## Measurements

A throwaway simulation with one-minute steps: 10,000 volumes of 1 GiB, 7 days of warm-up, default settings. Cells are repair in percent
of stored bytes per day / unreachable time in parts per million, for seeds 1 and 2. Values under 5 ppm are noise. Each middle row changes
one thing in the first.

| Variant | `synthetic-evening` | `skype-superpeers-2005-cleaned` |
| --- | --- | --- |
| Base price 0.05, disk utilization squared | 7.22 / 11.4, 7.12 / 11.3 | 0.30 / 1.3, 0.31 / 1.4 |
| Base price 0.025 | 6.77 / 7.5, 6.72 / 7.5 | 0.24 / 0.3, 0.25 / 1.4 |
| No price on disk utilization | 6.73 / 9.0, 6.77 / 7.8 | 0.29 / 0.4, 0.30 / 0.3 |
| Fair load independent of the uplink | 7.02 / 10.3, 6.99 / 10.0 | 0.30 / 1.3, 0.31 / 1.4 |
| No zone outage term | 7.09 / 11.3, 7.03 / 9.9 | 0.30 / 2.3, 0.31 / 0.0 |
| Network outage probability 0.002, not 0.005 | 7.18 / 10.2, 7.14 / 10.5 | 0.31 / 0.1, 0.34 / 2.6 |
| Last slot not reserved | 7.68 / 9.5, 7.68 / 10.4 | 0.30 / 1.3, 0.31 / 1.4 |
| Longest wait 72 h, not 12 h | 7.16 / 11.2, 7.14 / 11.0 | 0.22 / 5.3, 0.22 / 1.4 |
| **Chosen: base price 0.025, utilization to the fourth power** | 6.67 / 5.1, 6.72 / 8.6 | 0.24 / 0.1, 0.26 / 0.0 |

On `stunner-phones-2014` the chosen version gives 51.3 / 84.7 and 51.3 / 78.8. The squared disk price was a wrong guess: it kept data off
stable peers with small disks long before they were full. The lower base price raises the most loaded peer from 358 to 369 volumes on
the synthetic trace, and from 175 to 187 on the Skype trace. The simulation has no reads, so it shows the cost of pricing uplinks but not the gain.

`SelectHolders` among 30,000 peers spent about half of its scoring time on the first access to each candidate's profile. Drawing a whole sample and
reading its profiles in one loop overlaps those cache misses. Alternating runs on a loaded machine took 156, 93 and 89 µs before, and 62, 65 and 43 µs after.
