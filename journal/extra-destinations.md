# When a repair writes extra copies

All figures are simulated with the real policy. [The transport](repair-transport.md) has its own entry.

## Problem

Steady repair was within 7% of its lower bound: each copy is destroyed at 0.5% a day, and must be written again. A model tester measured that an oracle for destroyed copies saves at most 1%, and a price on newcomers 9% on one population. So half of Carbonite's repair is impossible in bytes written. But repairs pass through a gateway, which can write one read to two peers. The tester's prototype sent 46 to 54% of Carbonite's bytes that way, and could end one copy above `floor`, which the promises forbid.

## Options

The cells are % of the stored bytes that peers send in a day, on seed 101 with 600 peers, a tenth of the bytes and 200 days. Every option stays within `floor`. *Waiting* means that a volume with one lost copy and five reachable ones waits for a further absence.

| Rule for an extra copy | 56% online | 75% online |
| --- | --- | --- |
| Carbonite | 6.24 | 4.99 |
| None | 5.09 | 3.97 |
| Only one that is due anyway | 5.06 | 4.04 |
| One copy in advance, by the expected loss | 4.65 | 3.39 |
| The same, with waiting | 4.41 | 2.43 |
| Two in advance, with waiting | 3.85 | 2.18 |
| Always one, leaving one slot | 3.27 | |
| The same, with waiting | 3.12 | 2.07 |
| Always up to two, leaving one slot, with waiting | 2.83 | |
| Leaving two slots, but none for volumes at risk | 4.37 | 2.41 |
| **Always up to two, leaving two slots, with waiting** | **3.40** | **2.03** |

- My first rule, only copies that are due, gained nothing. Copies are lost one at a time.
- Waiting matters where peers are mostly online, since a repair there starts one below `floor`. It ends before a second copy is lost. It needs holders that have departed daily, so steady ones are repaired at once.
- With 56% online, many repairs are of volumes at risk, so those need extra copies too.
- Slots are the cost. In a full cluster of 1,500 peers, leaving one slot raised the unreachable time from 3.4 ppm to 7.1 and 9.2. Leaving two gave 5.1 and 6.5, so that was chosen over the lowest traffic.

## Result

Means of seeds 51 and 52, which were not used for tuning: 1,000 peers, a tenth of the bytes, the last quarter of a year. *Extra Carbonite* writes every read to two peers, even past its floor.

| Population | Sent, over Carbonite's | Written, over Carbonite's | Sent, over extra Carbonite's | Expected loss, ppm: Holdfast, Carbonite, extra |
| --- | --- | --- | --- | --- |
| `tiered` | 48% | 72% | 88% | 20, 7, 4 |
| `slow` | 49% | 69% | 89% | 17, 8, 4 |
| `online-65` | 48% | 84% | 87% | 30, 27, 15 |
| `online-70` | 46% | 91% | 84% | 38, 35, 20 |
| `online-75` | 47% | 96% | 86% | 43, 82, 47 |
| `bimodal` | 46% | 94% | 86% | 44, 130, 79 |
| `heavy-tailed` | 48% | 93% | 88% | 34, 23, 12 |
| `capped` | 43% | 78% | 78% | 30, 17, 9 |

The worst run sent 52%. Most of the gain is the technique's, not the policy's: Carbonite with it sends 11 to 28% more than Holdfast, and has a lower expected loss on six populations. Files have about half a copy more than before.
