# Durability in the repair decision

## Problem

The policy of b2fc85d priced only unreachable time. Where peers are online two thirds of the time, five or six copies keep a file
reachable, so departures destroyed more copies than repair made. In simulations, files sank from 8 copies to between 5.5 and 7 within a year.

## Seeds and populations

This split was committed before any tuning.

| | Generator seeds | Populations |
| --- | --- | --- |
| Tuning | 101 to 104 | `tiered` (56% online), `online-70`, `bimodal`, and Weibull lifetimes of shape 0.7 |
| Held out | 11, 12 and 13 | Also `slow`, `online-65`, `online-75`, `heavy-tailed` (shape 0.58), `capped`, and the four named traces |

The constants were frozen before the first held-out run. [The policy page](policy-evaluation.md) has those results.
Unless stated otherwise, the figures below are simulated tuning runs: 600 members, a quarter of the storage, steps of 2 minutes, the last quarter of a year,
and the mean of seeds 101 and 102. *Loss* is the expected loss in ppm if 30% of the peers vanish. *Repair* is in percent of the stored bytes per day.

## What bounds the result

Departures and wipes destroy 0.5% of all copies a day, so steady repair is 0.5% times the mean number of copies. A loss of 100 ppm needs a mean of 7.8 even if every file has 7 or 8.
Where Carbonite keeps under 9.7 copies and wastes no transfer, no policy reaches both 100 ppm and 0.8 of its repair, unless it can predict who leaves. Durability came first.

A repair for a holder that then returns is not wasted, because the extra copy postpones the next repair. It costs only that copy's own risk of destruction.
So the threshold and the estimate of survival matter little in a steady state, and much in the first 60 days.

## The rule and the floor

A volume is repaired when the product of `1 - 0.7 * survival` over its holders is 2.5 times `0.3^target`. Cells are copies / loss / repair.

| | `tiered` | `online-70` | `bimodal` |
| --- | --- | --- | --- |
| b2fc85d | 8.19 / 485 / 4.19 | 6.87 / 881 / 3.11 | 5.85 / 1,741 / 3.01 |
| The rule alone: factor 2.1, floor 3 | 8.87 / 69 / 4.51 | 7.95 / 137 / 3.88 | 7.20 / 337 / 3.97 |
| Also floor 6 | 9.15 / 33 / 4.63 | 8.51 / 50 / 4.29 | 8.37 / 57 / 4.49 |
| Floor 6, factor 1.7 | 9.26 / 29 / 4.69 | 8.67 / 41 / 4.41 | 8.54 / 47 / 4.64 |
| **Floor 6, factor 2.5** | 9.06 / 38 / 4.59 | 8.39 / 58 / 4.20 | 8.23 / 67 / 4.39 |
| Carbonite | 12.15 / 11 / 6.19 | 9.75 / 39 / 4.81 | 8.64 / 112 / 5.09 |

2.5 is the highest of these factors, and leaves an old file about as safe as a new one, at 66 ppm. On `bimodal`, 98% of the files then have 7 to 9 copies, against 68% under Carbonite.
Even `tiered`, whose mean of 8.2 looked healthy, had 2.2% of its files at four copies or fewer.

## Survival

These runs cover the first 60 days, with 1,000 members. Cells are loss / repair / repair over the copies destroyed.

| Estimate | `tiered` | `online-70` |
| --- | --- | --- |
| b2fc85d's: each class's return rate, summed; 0 once expired | 38 / 6.82 / 1.55 | 44 / 6.12 / 1.39 |
| A timeout: 1 until the peer expires | 44 / 6.43 / 1.47 | 55 / 5.45 / 1.27 |
| **Pooled rates of return for 14 lengths of absence, also beyond expiry** | 53 / 5.85 / 1.38 | 66 / 4.73 / 1.13 |

The generator's vacations have a median of four days, so many expired peers return. The rest of the excess on `tiered` is copies for availability; b2fc85d had 1.20 there.

## Outages

Cells are unreachable ppm in an outage's worst hour on `tiered`, as the mean of 12 outages a seed. Each row changes one thing in the rule above. The network column counts a few volumes,
so differences under twofold are noise. I read too much into it at first.

| Change | Zone | Network | Other effect | Kept |
| --- | --- | --- | --- | --- |
| None | 3,803 | 90 | 1.04 ppm unreachable without outages | |
| Carbonite | 4,084 | 18 | | |
| Five times the outage weights in placement | 3,051 | 56 | | Yes |
| Prices count a third as much with each spare slot | 3,503 | 53 | 0.47 ppm; 1% less repair | Yes |
| 40% of the coverage price in a repair | 3,411 | 63 | Usable uplink falls from 91 to 84% | At 60% |
| 192 candidates for a repair instead of 48 | 3,715 | 83 | Usable uplink rises to 93% | Yes |
| Repair price 0.0004 instead of 0.0012 | 3,528 | 79 | 5% more repair | Yes, doubling with each slot |
| Apply the waiting cost with three or more reachable holders in one network | 3,596 | 71 | | No |
| The same for one zone, at ten times its outage rate | 3,496 | 89 | | No |
| Expect no return from a group that is nearly all offline | 3,592 | 80 | | No |
| Four times the weight of a destination's early departure | 3,889 | 92 | | No |
| A fifth of the reference cost for weak sets | 3,868 | 55 | | No |

I had guessed that a network's outage catches volumes whose reachable holders are all in it. A dump showed otherwise: 3 of 43 volumes became unreachable at the start,
and 20 later with all 12 slots taken, mostly by peers with fast uplinks that were offline. That led to the rule for spare slots.

On top of that rule and the fivefold weights (2,635 in the zone's outage), 25 times the weights gave 2,403, and a copy discount of 0.15 instead of 0.008 gave 3,832.
The final policy has 25 times the zone's weight and 5 times the network's. Against 10 times, that costs 9% more repair in `tiered`'s first 60 days.
On seeds 101 to 104 it has 1,892 against Carbonite's 5,056 for the zone, and 45 against 28 for the network. No variant reached half of Carbonite's there.

With the higher weights, the discount of the repair price for weak sets made two steady holders repair at night, which three unit tests caught. It also depended on the planner's
typical cost, which a new leader lacks. Without it, repair stayed at 4.63 and the zone's outage fell from 1,952 to 1,892, so it was deleted.

## Tenure

A price on each peer's learned probability of leaving, by tenure, lowered repair from 3.68 to 3.64 and, at four times the price, to 3.61, with lifetimes of shape 0.7.
The latter also cost 5 points of usable uplink, so it was dropped. The held-out `heavy-tailed` runs then had the worst ratio to Carbonite, 0.97: Holdfast lost 0.45% of its copies a day, and Carbonite 0.37%.
The load price probably sends repairs to empty newcomers. That was not examined, and is the best remaining lead for less repair.

## A higher floor in the product

Files are below floor 6 for 12 to 39% of the time, so each use of `floor` had to choose between it and three.

| Use | Decision |
| --- | --- |
| Which files may be copied, and when a transfer is cancelled | `floor` |
| Releases | Three. Six would double the read-back, copy at night, and block in a small cluster. |
| Urgent completions and transfers, audits, files at risk | Three |
| Eviction of a distrusted copy for a slot | Three at first, which a random fault test refuted. It also covers files that would stay below `floor` if all departed holders returned. |
| `fsck` | Three, and not while the policy's conditions for waiting hold |
| The alert and the dashboard's header | 5% of the files. In 90 simulated days at floor 3, the median night peaked at 1.4% below three, and no six hours stayed above 3.8%. The old 1% was within a normal night. |
| The leader's scan of volumes with work | Waiting volumes are in a heap. Otherwise it would scan a third of all volumes continuously. |
| Files of one volume with different holders | A repair copies only those that are due or at risk. It used to copy all below `floor`. |
| Initial copies that an absent holder is owed | They count as surviving. Otherwise each upload at night would start a repair. |
| The 12-hour deadline | Computed from the holders' absences alone, so the leader and the simulator cannot differ |

## Learned groups

Raising the labels' lifetime was not enough: a new coordinator rebuilds its model from 56 days of history. Keeping 400 days would make that take seven minutes for 30,000 peers,
so the daily checkpoint carries the labels. Names were counters, which differ between models; they now derive from the outage's start and length.
With an undeclared ISP's outages ten months apart, the held-out worst hour fell from 67 and 69 ppm to 39 and 22. That includes all other changes; the lifetime was not measured alone.

## Figures of b2fc85d that were not measured again

At 30,000 peers and 300 TB, over 60 days: 4.51% of repair a day against Carbonite's 14.35%, 0.43 ppm unreachable, 91.8% of the uplinks usable, and 13.8% of the bytes on the stable peers.
At a tenth of the bytes, the largest zone's outage left 84 ppm unreachable against 6,317, and the largest ISP's 1.9 against 13.9.

## Costs

In the first 60 days of the held-out runs, repair rose from 4.07 to 6.07 on `tiered`, and from 1.03 to 4.47 on `online-75`, where departures destroy 4.1.
On the cleaned Skype trace it rose from 0.84 to 9.7, and the last quarter's loss fell from 510 to 97. In hindsight, 3.8 of that was for holders that returned.
Its usable uplink fell from 92 to 82%. A survival estimate that knows each peer's weekends might avoid part of that repair, and was not tried.

## Half of the peers leave

A separate script removes half of 600 peers within an hour on day 358, and allows the 12,500 lost files of 8 independent copies. b2fc85d lost 18,500 and 29,700 on seeds 101 and 103.
Seeds 101, 103, 11 and 12 now lose 8,900, 4,806, 8,010 and 3,738. Carbonite, with 10 copies, loses 1,246, 3,916, 1,958 and 1,068.

## A raised target

The durability rule compared every volume with the current `target`, so a raise copied the whole archive, night by night. A shard now records each target with the volume counter at which it began, which needs no byte in a volume's record
and also covers the volumes of earlier releases. Repair maintains that target, or `floor` if it is higher, so that raising `floor` still adds copies to stored files. `TestRaisedTargetAppliesOnlyToLaterUploads` covers both volumes.

## Attempts at the missed targets

All are simulated, on seeds 101 to 104 with the settings above. **None was kept, so the held-out results stand.**

**Newcomers.** The guess was right: with heavy-tailed lifetimes, repairs that go to empty newcomers are lost sooner. A price of `weight * 30 / (30 + days of membership)` on a repair's destination gives:

| `heavy-tailed` | Repair | Over Carbonite's 4.34 | Loss | Usable uplink, % |
| --- | --- | --- | --- | --- |
| No price | 3.79 | 0.87 | 46 | 92.8 |
| Weight 2, mostly on uplinks under 40 Mbit/s | 3.59 | 0.83 | 43 | 89.3 |
| Weight 1 | 3.48 | 0.80 | 43 | 84.4 |
| Weight 3 | 3.30 | 0.76 | 40 | 75.4 |

Each percent of repair costs about a point of usable uplink, because a newcomer without copies serves no reads. The target of 0.8 is reached only below the 85% of that target, and the held-out ratio of 0.97 would need twice the gain.
Uplinks limit the main job, and repair is about 0.5% of the bytes that peers send. With exponential lifetimes, as in `online-75` and `bimodal`, no choice of peers lowers the rate of loss, so the bound above applies.

**A budget for replacement.** A source already runs one large transfer of a shard at a time, so that limit for replacements changed nothing. Letting a file at risk start a second one changed the
unreachable time after 30% of `online-65` left from 5.2 to 5.7 ppm, which is noise. [Priority on the uplink](repair-priority.md) helps more, and helps Carbonite as much.

**The cleaned Skype trace**, with steps of 2 minutes. Its rise from 0.84 is the price of durability: Carbonite needs more to be as safe.

| Policy | Repair | Loss | Loss in the last quarter |
| --- | --- | --- | --- |
| Holdfast | 9.7 | 86 | 97 |
| Carbonite, floor 3 | 6.5 | 157 | 252 |
| Carbonite, floor 4 | 15.7 | 78 | 97 |
| Holdfast at floor 3 | 1.4 | 255 | 459 |
| A factor of 3.3 instead of 2.5 | 8.1 | 103 | 123 |
| Survival learned for three classes of tenure | 10.5 | 80 | 87 |
| The same by the peer's longest absence | 10.2 | 82 | 91 |
| A price on tenure under a week, in uploads too | 8.5 | 80 | 90 |

The classes split the evidence, and predicted returns no better. The Skype rows guided these attempts, so they are not held out for them.
