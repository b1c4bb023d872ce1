# Placement and repair: a quarter of Carbonite's traffic

Later work changed several of these choices; see [placement by uplink](uplink-placement.md) and [durability](durability.md).

## Problem

The [first version](policy-first-version.md) had no simulator behind it. Once one existed, it measured 6.5% of repair per day and
4.0 ppm unreachable on `synthetic-evening`, with a worst hour of 248 ppm. Carbonite measured 18.1% and under 1 ppm, so the target
was 4.5% *and* under 1 ppm. The stable peers served 19.6% of reads.

Cells below are repair in percent of stored bytes per day / unreachable ppm. Repair repeats within 0.02 between seeds. On 1,000
peers 1 ppm is about 100 events, and it varies by 0.3 ppm between seeds, so only larger differences in it mean anything.

## Is the baseline faithful?

| Repair, % per day | `synthetic-evening` | Cleaned Skype | Phones |
| --- | --- | --- | --- |
| Carbonite, independent model | 17.8 | 6.3 | 134 |
| Carbonite, simulator | 18.2 | 6.5 | 129 |
| Eager, independent model | 1,201 | 350 | |
| Eager, simulator | 1,513 | 339 | |

Carbonite's unreachable time on `synthetic-evening` is 0.4 ppm here and 5.9 in the model. The model sends volumes of 1 GiB at half of the
uplink, so its transfers take about eight times as long; that is the likely cause, and was not isolated. The simulator's baseline is the harder
one. Eager differs by 26%. It saturates the uplinks here, and the cause of the difference was not examined.

## Each idea's own gain

Each row removes one thing from the final policy. The generated trace (1,000 peers, seed 1) was not used for tuning.

| Without | `synthetic-evening` | Generated | Phones | Other effect |
| --- | --- | --- | --- | --- |
| Nothing | 4.42 / 0.59 | 3.24 / 0.56 | 17.2 / 113 | |
| Cost-benefit waiting (repair at once) | 11.61 / 0.39 | 8.58 / 0.01 | 52.3 / 57 | |
| Swap search for new volumes | 7.55 / 3.69 | 5.60 / 1.20 | 37.3 / 130 | |
| Pooled factors for session and absence age | 4.79 / 0.69 | 3.58 / 0.34 | 20.8 / 137 | |
| Ignoring long absences | 4.67 / 0.95 | 3.32 / 0.44 | 17.6 / 112 | |
| Fair load proportional to the quota | 4.67 / 0.88 | 3.16 / 0.52 | 19.3 / 125 | |
| Pooled correction of availability | 4.56 / 0.82 | 3.34 / 0.62 | 16.2 / 111 | |
| Shrinking the daily pattern | 4.53 / 1.38 | 3.32 / 0.73 | 17.1 / 91 | |
| Pooled correction of hourly rates | 4.42 / 0.88 | 3.19 / 0.53 | 17.0 / 120 | Within noise |
| Destinations that stay through the gap | 4.43 / 0.97 | 3.25 / 0.65 | 19.5 / 125 | |
| Price growing with occupied slots | 4.31 / 0.76 | 3.07 / 0.70 | 17.7 / 115 | Mostly a move along the trade-off curve |
| Weekend | 4.43 / 0.78 | 3.25 / 0.62 | 17.1 / 122 | See below |
| Uplink price | 4.43 / 0.92 | 3.20 / 0.61 | 12.3 / 191 | 0.7% of the phones' reads exceed an uplink |
| Band price | 4.31 / 1.30 | 2.15 / 0.45 | 17.2 / 183 | Stable peers hold 16.6%, 23.1% and 16.8% |
| Zone and network outage terms | 3.85 / 0.85 | 2.89 / 1.00 | 16.6 / 121 | Worst hour 156 and 80 ppm, from 41 and 34 |
| Double read cost of day-old connections | 4.42 / 0.80 | 3.26 / 0.52 | 16.9 / 111 | Stable peers serve 21.3%, 14.7% and 17.1% |

The price of a repair traces the curve on `synthetic-evening`: 0.0003 hours gives 5.53 / 0.45, 0.0013 gives 4.42 / 0.59, 0.005
gives 2.85 / 3.6, and 0.02 gives 1.96 / 8.9.

## The repair rule

The first rule compared the probability of reaching zero within an hour with a threshold. It ignored that a transfer takes
minutes, and that an outage at 23:00 lasts far longer than one at 07:00. The new rule is an optimal-stopping approximation:
unreachable hours lost per repair avoided, for the best time at which to stop waiting. With the new forecasts it took the first
version from 6.5 / 4.0 to 6.5 / 1.45 at one price, and to 4.8 / 4.05 at another. The rest came from prices.

What remained unreachable, in one run of 0.81 ppm: the last holder left during a transfer (0.34), before one started (0.16), or while
the policy chose to wait (0.23); two left together (0.06); the volume was at the copy limit (0.02).

## Prices

A lower price was expected to help, by giving more data to good peers. It made things worse (5.5 to 6.1% of repair), apparently because the stable peers
reached the hard limit of three times the mean, and repair found none left for the volumes that needed one. Raising that limit helped
in proportion to the stable peers' share, down to 2.8% of repair at an 18% share. The requirement is on the group, not on each peer, so
the limit moved to bands of 5%, and a peer's own share follows its quota.

The share is measured on the peers that turn out most stable, which the policy cannot know. On the Skype trace it drifted from 13.3 to
15.2% as other peers left. No band setting fixed that without costing `synthetic-evening` its margin. A lower bound on the reference cost
did: where sets are safe anyway, load is spread. The measure itself changed once, from 5% of the peak membership to 5% of the peers that
count at each hour, so that uniform load gives exactly 5%. That change and a new band limit together took Skype's figure from 16.1 to 14.4%.

Storing 15% on peers that are always online gives them 23% of reads. Weighting the gateway's choice by served bytes cubed left 17% and
doubled the modelled stripe time, from 69 to 134 ms. Doubling the cost of connections older than a day left 13.6%, at 74 ms.

## The weekend

No supplied trace needed a weekly model, and it was nearly left out. A throwaway trace of office computers then showed 30,600 ppm
unreachable, against Carbonite's 20: 30% of its peers were online from Monday to Friday, looked stable, and left together. Ignoring long
absences made them look better still. 168 slots would cost seven times the scoring time, with one sample each after a week. One learned
population pattern and one byte per peer cost a second dot product, and the final policy gives 1.7 / 3.9 on that trace, against Carbonite's 28.6 / 20.

## Tried without gain

| Idea | Result |
| --- | --- |
| Five or six swap passes, or 128 to 250 candidates | 0 to 2% less repair for two or more times the search |
| A lower repair price for volumes with weak holder sets | 4.32 / 1.05 against 3.81 / 1.60: the same curve |
| Squaring the set's cost, or taking its root | Moves with the stable share only |
| Smoothing the daily pattern over adjacent hours | Under 1% |
| Waiting for 48 or 72 hours instead of 12; two surviving copies instead of three | Under 1% |
| Fair load proportional to the fourth root of the uplink | 4 to 8% more repair; replaced by the uplink price |
| Discounting a wait by the chance that one of two holders leaves | No measurable change. Kept, because it is the correct expectation. |
| Spreading the phones' load with 5 to 75 times the base price | At best 146 ppm from 241. Their transfers were stuck behind the cluster-wide limit, which rose from one per four online peers to one per peer. |

Age factors were first read at each interval's midpoint, which skipped whole buckets; a unit test with absences of exactly two
minutes found that. They are now integrated.

## Not tried

Pausing a cancelled transfer: 99% of transfers complete on `synthetic-evening`, though only 68% on the phones. Prices from measured read load, which
the phones need. Half-hour slots. Using the weekend in the repair rule.
