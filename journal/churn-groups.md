# Learning churn groups, and placing across them

All figures are simulated. Unreachable files are means over a 12-hour outage, in parts per million (ppm). With 37,000 volumes,
one volume is 27 ppm, so differences of a few ppm are noise. Later figures are [below](#accuracy-of-the-learned-groups); those here come from
the policy of the time.

## Problem

The first version merged label groups that shared three bursts of departures, and inferred one of four zones from each peer's daily
peak. `holdfast-lab groups` compares the result with a generated trace's true labels. It showed that neither rule worked:

| 1,000 generated peers, 60 days; precision / recall over pairs | First version | Now |
| --- | --- | --- |
| Networks, no labels | 1.00 / 0.06 | 1.00 / 0.71 |
| Networks, half of the labels missing | 1.00 / 0.37 | 1.00 / 0.86 |
| Networks, 20% wrong | 0.72 / 0.68, as declared | 0.91 / 0.93 |
| Zones, no labels | 0.49 / 0.26 | 0.43 / 1.00 |
| Zones, half of the labels missing | 0.80 / 0.47 | 0.81 / 0.97 |
| Zones, 20% wrong | 0.87 / 0.83, as declared | 0.94 / 0.95 |

An ISP fails about once a month, so three bursts took a quarter of a year. One peer could never leave its label group. Guessing that all
peers share a zone has precision 0.43, so the inferred zones were close to arbitrary.

## Detecting an outage

| Option | Result |
| --- | --- |
| Departures in a window against the forecast hazard (first version) | Every probe round of the Skype traces is a burst, which is why it needed three. At 30,000 peers, about 100 peers depart in any two minutes, which hides ISPs of that size. |
| **Absences that share their start and their end** | Chosen. Evenings and probe rounds share only one end. One outage suffices. |

- The threshold is empirical: twice the fullest ordinary box, from neighboring boxes and from the last day's scans. It needs no
  distribution, and does not read the forecast.
- Peers on timers share both ends every day. A departure at the same time of day as a recent one is therefore no candidate. The first attempt
  only delayed detection for a day, and a test merged office computers by their first night's absence. The rule now applies per peer.
- Only the peers that would have been online at both ends are in the cohort. The others show one end at most, which counts if such peers
  outnumber chance four times. Without a further margin of one peer, single coincidences lowered recall with true labels to 0.99.
- The generator's outages start and end in one second, which flatters the method. With returns delayed by an exponential time of mean
  2 minutes and departures by up to 15 s, recall without labels fell from 0.29 to 0.17 (3,000 peers, 45 days). Late returns had formed a second
  outage, which split the network. Removing all absences with the same start gives 0.26, at precision 0.97.

## Zones

Office users peak 7 to 10 hours before evening users of the same zone. Irregular sessions give an amplitude of about 0.2 after a week, and the first
version's threshold was 0.15. One peer's peak therefore says little. A network's mean peak does, so zones are inferred per network.

Peers of unknown zone used to form a zone without an outage term, so placement took them for safe. They now join the largest zone.

## What learning gains

On `synthetic-evening` without labels, losing the largest ISP (28% of peers) on days 21 and 25.5:

| Earlier outage of that ISP | Holdfast | Carbonite |
| --- | --- | --- |
| None | 2,248 | 324 |
| Day 16.3, after 90% of the uploads | 330 | 50 |
| Day 4.3, before the uploads | 93 | 83 |

Under ordinary churn it gains nothing that could be measured, which was a wrong guess. The simulator stores 90% of the data in the second week, before most
ISPs have failed once, and copies never move. Cells are repair in percent per day / ppm.

| Trace | Learning | None |
| --- | --- | --- |
| 3,000 generated peers, no labels | 2.65 / 2.8 | 2.42 / 2.3 |
| The same, 20% wrong | 2.51 / 0.9 | 2.45 / 0.5 |
| The same, true labels | 2.40 / 0.4 | |
| `skype-superpeers-2005-cleaned` | 0.61 / 0.03 | 0.61 / 0.03 |
| `skype-superpeers-2005`, with mass false departures | 0.89 / 33 | 0.71 / 39 |

A probe failure that hits under half of the unlabelled peers cannot be told from an ISP's outage. On the raw Skype trace the largest learned network has
30% of the peers, and no upload is refused.

## The outage model

The first measurement missed the target: 17,800 to 24,700 ppm for the largest zone, against Carbonite's 3,300 to 20,600. Part of that was the measurement. Each
outage makes Carbonite add 1.4 copies per file, which protect it in the next. Large outages now get one simulation each.

**Largest zone**, 63% of peers, on days 31 and 38.5. Carbonite leaves 16,809 and 17,899 ppm, and repairs 23.3% a day under ordinary churn.

| Design | ppm | Ordinary repair, % per day |
| --- | --- | --- |
| Zone outage weight 0.001 | 11,993 and 15,987 | 4.54 |
| **0.005** | 5,057 on day 31 | 4.71 |
| 0.01 | 3,557 and 5,821 | |
| 0.02 | | 5.16 |
| 0.1 | 945 and 2,151 | about 6, estimated from the run with outages |
| 0.001, plus the exact hourly cost without the largest zone at weight 0.01 | 3,306 and 4,975 | 4.78 at weight 0.005, 5.35 at 0.02 |
| 0.005, and four times the transfers for volumes with one reachable copy | 3,842 on day 31 | |

The exact hourly cost was expected to beat the scalar approximation, and did not. A weight of 0.005 halves Carbonite's figure for 4% more repair. The later tuning lowered it to 0.004, and higher
weights miss the repair target.

**Smaller outages.** Means over six start times:

| Design | Largest ISP, 28% | Second zone, 14% | Second ISP, 11% | Repair in those runs, % per day |
| --- | --- | --- | --- | --- |
| Carbonite | 29 | 7 | 3 | 25 to 27 |
| **Chosen** | 16 | 34 | 11 | 5.6 to 6.2 |
| Holders in a failed network or zone are not expected back | 20 | 29 | 7 | 5.8 to 6.5 |
| That, and their volumes are repaired at a tenth of the price | 13 | 20 | 8 | 7.6 to 8.7 |
| That, and their volumes are repaired at once | 9 | 14 | 5 | 10.3 to 11.5 |

For the second zone at midnight, when it covers the largest zone's night, Carbonite leaves 38 and the chosen design 45. An exact hourly cost for every zone gives 43
at weight 0.005 and 56 at 0.02. Fifteen times the shared departure rate in the repair decision gives 32, for 25% more repair. A network weight of 0.2, not 0.05, gives
17 for 24 on the largest ISP, and 28 for 27 on the second zone.

No design reached Carbonite for outages of under a fifth of the peers. Carbonite keeps three copies reachable at all times and 11.5 in total. Lazy repair leaves some volumes
with one or two, and an outage takes those at once. Even repairing at once during the outage leaves twice Carbonite's figure, so none of these was kept.

**Data stored before the outage was observed** stays concentrated, because a copy may be added only below the floor. Repairing at once any volume below the floor whose outage
cost is three times a new volume's cost lowered later outages from 332 and 129 to 245 and 101 (Carbonite: 162 and 51), for 10% more ordinary repair. A factor of ten changed nothing.
Neither was kept.

## Accuracy of the learned groups

```sh
holdfast-lab trace generate --peers 30000 --days 60 --seed 102 --true-labels --output-directory trace
holdfast-lab groups --trace trace --strip-labels 0.5
```

Cells are precision / recall over all pairs of members, after 60 days. A peer that was offline throughout its ISP's outages cannot be recalled.

| Labels | Networks, declared | Learned | Zones, declared | Learned |
| --- | --- | --- | --- | --- |
| None (`--strip-labels 1`) | 1.00 / 0.00 | 1.00 / 0.45 | 0.42 / 1.00 | 0.65 / 0.98 |
| Half missing | 1.00 / 0.25 | 1.00 / 0.68 | 0.60 / 0.50 | 0.89 / 0.98 |
| 20% wrong (`--corrupt-labels 0.2`) | 0.70 / 0.71 | 0.88 / 0.89 | 0.83 / 0.84 | 0.95 / 0.93 |

True labels stay unchanged on [`synthetic-evening`](../internal/lab/trace/README.md#named-traces). The Skype traces have no labels. On the cleaned one, the largest learned network has 4% of the peers, and at least 422 groups
are online in every hour. On the raw one, whose probe failures look like outages, those figures are 30% and 86.

With 100,000 peers, a scan takes 1 ms every 15 minutes, the daily update 24 ms, and learning from an outage of 26,000 peers 76 ms.

### Losing a zone or an ISP

The target is that a 12-hour loss of any one zone or ISP loses nothing, and leaves half as many files unreachable as Carbonite without a copy limit does. No run lost a file.
The second part is met for the largest zone, and narrowly missed for the largest ISP. The smaller ones leave up to 13 ppm more unreachable than under Carbonite, because lazy repair
has left a few volumes with one or two reachable copies. [Generated traces](policy-evaluation.md#disasters) cover outages after a year.

```sh
holdfast-lab outages --trace synthetic-evening --step 1m --plot journal/images/correlated-departure.png
```

![Unreachable files and repair during the loss of the largest zone and the largest ISP](images/correlated-departure.png)

Outages start at 00:00, 06:00, 12:00 and 18:00 UTC on different days; the plot shows the first. Cells are Holdfast / Carbonite. *Unreachable* is the mean over the outages.
*Recovery* is the mean time until the last moment at which over 100 ppm are unreachable, and 12 h means that only the peers' return achieves it. One volume is about 28 ppm.

| Lost | Peers | Unreachable, ppm | Peak, ppm | Recovery, h | Repair, % of stored bytes |
| --- | --- | --- | --- | --- | --- |
| UTC+0 | 63% | 5,149 / 27,025 | 14,301 / 65,437 | 12 / 12 | 22 / 132 |
| UTC−5 | 14% | 20.8 / 8.4 | 164 / 290 | 1.6 / 0.3 | 20 / 26 |
| UTC+1 | 9% | 5.6 / 0.8 | 109 / 29 | 2.5 / 0 | 12 / 16 |
| UTC−8 | 7% | 5.1 / 0.0 | 114 / 0 | 0 / 0 | 10 / 15 |
| UTC+10 | 4% | 9.1 / 0.7 | 116 / 58 | 1 / 0 | 14 / 17 |
| UTC+5 | 3% | 3.1 / 0.2 | 87 / 29 | 0 / 0 | 8 / 11 |
| Largest ISP | 28% | 46.0 / 79.9 | 361 / 603 | 4.4 / 4.6 | 28 / 52 |
| Second ISP | 10% | 7.3 / 5.4 | 114 / 58 | 0 / 0 | 13 / 22 |
| Third ISP | 8% | 5.7 / 0.0 | 87 / 28 | 0 / 0 | 10 / 18 |

Without labels, only the data that is stored or repaired after a zone's or an ISP's first outage is spread over it. `--strip-labels 1 --observed-day 4.3` measures that case.

## An undeclared ISP's outage, after repairs got further destinations

`TestObservedOutageProtectsAgainstUndeclaredISP` began to fail, because its one trace no longer had an unreachable file without the observation. These are its settings on six traces, simulated, in unreachable ppm during the outage of an ISP that the cluster has never seen fail:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| 67e65ec4 | 72 | 88 | 116 | 0 | 972 | 346 |
| With further destinations and free space | 0 | 104 | 1,075 | 91 | 870 | 747 |

After one observed outage, all twelve are 0. One volume is 360 to 1,070 ppm here, so single traces are noise. But the sum rose from 1,594 to 2,887, and six traces cannot tell whether that is real. It was not traced. The test now takes three traces, and also requires that the repair bytes fall by half in each.
