# Evaluation of the policy that replaces lost copies

These are the full results of the rules that [durability.md](durability.md) chose.

All figures are simulated. The defaults were tuned on generator seeds from 101, and earlier constants also on the [named traces](../internal/lab/trace/README.md#named-traces).
These runs use seeds 11 to 13, and of the [populations](../internal/lab/simulate/README.md#evaluation) only `tiered`, `online-70` and `bimodal` guided the durability rules.
They have 1,000 members, with the archive and the quotas scaled to a quarter, so one volume is 107 ppm. Reads are the archive's after a 50% cache.

```sh
holdfast-lab evaluate --scenarios 1-year --seed-count 3 --storage-scale 0.25 --step 1m --baselines carbonite \
  --populations tiered,slow,online-65,online-70,online-75,bimodal,heavy-tailed,capped
```

That takes about an hour of CPU time on an AMD EPYC virtual machine. Figures are means of the seeds, for the last quarter of the year; runs of three years use seed 11.
Pairs are Holdfast / Carbonite, which has floor 3 and no copy limit. Bold figures miss their targets.

## Durability

*Expected loss* is the share of files that the sudden loss of 30% of all peers would destroy. Eight independent copies give 66 ppm.

| Population | Copies | Expected loss, ppm | Repair, % of stored bytes per day | Over Carbonite's | Over the copies destroyed | File-time below `floor`, % | Below three, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Target | | 100 | | 0.8 | 1.1 | | |
| `tiered` | 9.1 / 12.1 | 37 / 10 | 4.56 / 6.38 | 0.71 | 1.00 | 39 | 0.56 |
| `slow` | 9.3 / 11.6 | 30 / 14 | 4.73 / 7.32 | 0.65 | 1.04 | 38 | 0.53 |
| `online-65` | 8.6 / 10.2 | 51 / 28 | 4.94 / 6.27 | 0.79 | 1.02 | 31 | 0.25 |
| `online-70` | 8.5 / 9.8 | 52 / 36 | 4.08 / 5.17 | 0.79 | 0.99 | 25 | 0.14 |
| `online-75` | 8.3 / 8.8 | 62 / 86 | 4.08 / 4.59 | **0.89** | 0.99 | 15 | 0.03 |
| `bimodal` | 8.3 / 8.6 | 65 / 106 | 4.01 / 4.39 | **0.91** | 0.98 | 12 | 0.02 |
| `heavy-tailed` | 8.6 / 10.5 | 49 / 21 | 3.92 / 4.03 | **0.97** | 1.01 | 27 | 0.17 |
| `capped` | 8.8 / 10.7 | 44 / 15 | 4.38 / 5.83 | 0.75 | 0.97 | 26 | 0.18 |
| `tiered`, 3 years | 9.1 / 12.1 | 37 / 10 | 4.79 / 6.48 | 0.74 | 1.01 | 39 | 0.56 |
| `online-65`, 3 years | 8.7 / 10.2 | 48 / 37 | 4.08 / 5.64 | 0.72 | 1.00 | 32 | 0.26 |
| `online-75`, 3 years | 8.3 / 8.9 | 62 / 74 | 4.36 / 4.93 | **0.88** | 1.01 | 16 | 0.04 |
| `heavy-tailed`, 3 years | 8.6 / 10.5 | 50 / 21 | 3.79 / 4.11 | **0.92** | 0.98 | 26 | 0.16 |

In every run, under 0.001% of the files had four copies or fewer, and none was lost. **In a steady state, repair is proportional to the copies kept**, because departures and wipes
destroy about 0.5% of all copies each day. So the ratio misses its target where Carbonite itself keeps under nine. With heavy-tailed lifetimes, Carbonite also loses a smaller share of its copies. Sparing newcomers would [close that gap](durability.md#attempts-at-the-missed-targets) only by leaving their uplinks idle.

A cluster that was created with floor 3 can repair only when a file is at risk, which is rare where peers are mostly online.
[`settings raise --floor 6`](../docs/maintenance.md#keep-more-copies) gives it the last column. Cells are the expected loss in ppm / the percentage of files with four copies or fewer.

| Population | Third release | Floor 3 | Floor 6 |
| --- | --- | --- | --- |
| `tiered` | 424 / 1.74 | 54 / 0.01 | 37 / 0.00 |
| `slow` | 332 / 1.22 | 47 / 0.01 | 30 / 0.00 |
| `online-65` | 626 / 2.45 | 99 / 0.04 | 51 / 0.00 |
| `online-70` | 756 / 3.01 | 118 / 0.04 | 52 / 0.00 |
| `online-75` | 1,335 / 5.73 | 218 / 0.10 | 62 / 0.00 |
| `bimodal` | 1,851 / 9.22 | 302 / 0.17 | 65 / 0.00 |
| `heavy-tailed` | 650 / 2.41 | 103 / 0.03 | 49 / 0.00 |
| `capped` | 413 / 1.22 | 77 / 0.01 | 44 / 0.00 |

## Disasters

With `--disasters`, the largest zone or ISP is offline for 12 hours. Cells are the unreachable files in an outage's worst hour, in ppm, as the mean of 12 outages.
The target is half of Carbonite's. The ISP columns count few volumes, and vary severalfold between seeds. [Smaller zones and ISPs](churn-groups.md#losing-a-zone-or-an-isp) miss the target.

| Population | Time zone | ISP | Undeclared ISP, 10 months after its first outage |
| --- | --- | --- | --- |
| `tiered` | 1,504 / 9,238 | **59** / 23 |  |
| `online-65` | 1,113 / 15,649 | 23 / 114 | 39 / 139 |
| `online-75` | 68 / 8,113 | 0 / 5 | **22** / 12 |
| `capped` | 1,507 / 14,295 | 15 / 90 |  |

When 30% of the members left within an hour, six runs on `online-65` and `online-75` together lost two volumes, 36 ppm. Carbonite lost one, and the third release 27.
After a change of habits, the expected loss stayed at 38 and 61 ppm, and repair within 1.08 times the copies destroyed.
After three years on `online-75`, the worst hours were 71 / 12,164 for the zone and 0 / 14 for the ISP, and the mass departure lost no file.

## Reads

| Population | Unreachable, ppm | Late reads in the worst hour, ppm | Usable uplink, % | Stable 5%: bytes, reads, % |
| --- | --- | --- | --- | --- |
| Target | 1 | 100 | 85 | 15, 15 |
| `tiered` | 0.34 / 0.05 | 10 / 8 | 90 / 72 | 13.8, 9.6 |
| `slow` | **1.37** / 2.10 | 20 / 360 | 95 / 80 | 13.3, 8.6 |
| `online-65` | 0.25 / 0.79 | 12 / 183 | 96 / 81 | 13.5, 6.6 |
| `online-70` | 0.01 / 0.10 | 3 / 8 | 94 / 70 | 14.2, 7.7 |
| `online-75` | 0.02 / 0.10 | 0 / 7 | 92 / 69 | 13.0, 7.0 |
| `bimodal` | 0.02 / 0.01 | 0 / 5 | 92 / 72 | 13.6, 9.1 |
| `heavy-tailed` | 0.07 / 0.06 | 2 / 7 | 93 / 70 | 13.6, 8.8 |
| `capped` | 0.12 / 0.51 | 5 / 225 | **69** / 64 | 12.9, 9.2 |
| `tiered`, 3 years | 0.44 / 0.14 | 25 / 5 | 92 / 75 | 13.8, 13.6 |
| `online-65`, 3 years | 0.10 / 0.84 | 25 / 105 | 97 / 81 | 14.4, 8.4 |
| `online-75`, 3 years | 0.01 / 0.04 | 0 / 5 | 92 / 70 | 13.8, 7.2 |
| `heavy-tailed`, 3 years | 0.06 / 0.04 | 0 / 5 | 92 / 68 | 14.9, 8.1 |

Usable uplink and late reads are sampled in about 25 hours of each run. Late reads come from a model with ideal scheduling, and omit unreachable files.

## Trade-off

Cells are `online-65` / `online-75`, with seed 11. `--baseline-floor` and `--baseline-repair-delay` give Carbonite's rows.

| Policy | Expected loss, ppm | Repair, % per day | Unreachable, ppm |
| --- | --- | --- | --- |
| Holdfast, `--target 7` | 128 / 181 | 3.96 / 3.81 | 0.2 / 0.1 |
| Holdfast, `--floor 3` | 108 / 174 | 4.23 / 3.90 | 0.1 / 0.0 |
| Holdfast, `--floor 4` | 57 / 75 | 4.25 / 4.22 | 0.1 / 0.0 |
| **Holdfast** | 51 / 61 | 4.24 / 4.28 | 0.2 / 0.0 |
| Holdfast, `--target 9` | 17 / 19 | 4.67 / 4.77 | 0.0 / 0.0 |
| Holdfast, `--target 10` | 6 / 6 | 5.16 / 5.32 | 0.0 / 0.0 |
| Carbonite, floor 2 | 536 / 656 | 5.04 / 3.80 | 39.8 / 3.1 |
| Carbonite, floor 6 after 48 hours | 145 / 252 | 3.95 / 3.79 | 383.7 / 106.3 |
| Carbonite, floor 5 after 12 hours | 86 / 276 | 4.27 / 3.71 | 130.7 / 47.0 |
| Carbonite, floor 3 after 30 minutes | 59 / 198 | 5.40 / 4.06 | 4.1 / 2.0 |
| **Carbonite**, floor 3 | 29 / 73 | 5.90 / 4.62 | 0.4 / 0.0 |
| Carbonite, floor 4 | 2 / 10 | 6.94 / 5.51 | 0.0 / 0.0 |

Each further copy cuts the loss to a third, for about 11% more repair. **At Carbonite's durability, Holdfast repairs 76% and 91% as much**, by interpolation between its targets.
A Carbonite that waits for 12 hours comes within 5% of Holdfast's repair on `online-65`, but leaves hundreds of times as many files unreachable.

## The first 60 days

These runs have `--scenarios 60-days --peers 1000`, at full scale. Both policies add copies where eight keep too few reachable.

| Population | Expected loss, ppm | Repair, % per day | Over the copies destroyed |
| --- | --- | --- | --- |
| `tiered` | 48 / 18 | 6.07 / 14.03 | 1.44 |
| `slow` | 46 / 20 | 6.94 / 14.29 | 1.46 |
| `online-65` | 57 / 29 | 5.88 / 11.22 | 1.36 |
| `online-75` | 71 / 68 | 4.47 / 6.83 | 1.10 |

## Named traces

```sh
holdfast-lab simulate --trace synthetic-evening --roofline-interval-hours 43
holdfast-lab simulate --trace synthetic-evening --roofline-interval-hours 43 --policy carbonite
```

These runs have the simulator's default reads, those after a 75% cache. Cells are Holdfast / Carbonite.

| Trace | Expected loss, ppm | Repair, % per day | Unreachable, ppm | Worst hour, ppm | Usable uplink, % | Stable 5%: bytes, reads, % |
| --- | --- | --- | --- | --- | --- | --- |
| `synthetic-evening` | 44 / 17 | 8.7 / 18.2 | 0.86 / 0.11 | 64 / 29 | 88 / 72 | 13.5, 13.4 |
| `skype-superpeers-2005-cleaned` | 86 / 159 | 9.7 / 6.4 | 0.03 / 0.21 | 6 / 21 | 82 / 95 | 15.0, 12.3 |
| `skype-superpeers-2005` | 59 / 178 | 12.7 / 8.0 | **11.69** / 45.80 | **3,113** / 6,342 | 82 / 97 | 14.6, 12.4 |
| `stunner-phones-2014` | 28 / 13 | 34.5 / 126.4 | **72.42** / 48.39 | **922** / 590 | 99 / 98 | 14.3, 14.1 |

Many Skype peers vanish within days. Holdfast replaces their copies, so it repairs more than Carbonite there, and keeps files safer. On the cleaned trace, Carbonite is as safe with floor 4, and then repairs 15.7% a day.
The Skype traces are from Guha, Daswani and Jain (IPTPS 2006), and the phone trace from Berta, Bilicki and Jelasity (P2P 2014).
The named traces are not in the repository.

## Other policies

```sh
holdfast-lab compare --trace synthetic-evening --plot journal/images/policies.png
```

![Repair per hour, the stable peers' share of bytes, and repair against unreachable time](images/policies.png)

| Policy | Expected loss, ppm | Repair, % per day | Repair per evening, % | Unreachable, ppm | Stable 5%, share of reads |
| --- | --- | --- | --- | --- | --- |
| `holdfast` | above | above | 1.05 | above | above |
| `carbonite` | above | above | 1.88 | above | 13.4% |
| `total-recall` | 255 | 241 | 34 | 4.3 | 17.2% |
| `eager` | 1 | 1,494 | 162 | 3.1 | 12.4% |
| `most-available` | 288 | 11.9 | 1.26 | 2.0 | 20.8% |
| `oracle` | 541 | 1.02 | 0.12 | 12.4 | 15.4% |

- **Repair storm.** An evening costs 1/154 of eager repair's bytes; the target is 1/100. On 300 generated peers that are 75% online, over 21 days, it is 1/160.
- **Pile-up.** `most-available` puts 70% of the first uploads on the stable peers. The share falls only because their disks fill.
- **Trade-off.** Carbonite needs floor 2 and a delay of over 10 minutes to repair as little as Holdfast, and then over 60 ppm are unreachable.
- **Oracle.** It keeps files reachable with an eighth of Holdfast's repair, but replaces no lost copy until it must.
