# Safety rules that need no forecast

The policy trusted its forecasts where they had no data. It [lost files](bugs/last-copy-waited-for-steady-holders.md) by waiting, and [copied too much](bugs/repair-storms.md) where unusual peers had shaped the forecasts.
It now has rules in both directions that use only a peer's own absences. Everything here is simulated.

## The cost of each rule

Each rule was switched on alone, in a temporary build. The figures are means of four populations (`tiered`, `slow`, `online-75`, `heavy-tailed`) on two tuning seeds, with 600 peers and a tenth of the archive's bytes.

| Rule | Repair in the whole year, % a day | Change | Expected loss in the last quarter, ppm |
| --- | --- | --- | --- |
| None | 4.706 | | 40.9 |
| One copy is repaired at once | 4.731 | +0.5% | 40.5 |
| Two copies wait only for ordinary absences | 4.708 | 0.0% | 40.8 |
| The forecast prices a loss, and expects no overdue holder | 4.722 | +0.3% | 40.5 |
| Survival by tenure | 4.706 | 0.0% | 41.3 |
| A holder counts in full for a day, and while its absence is ordinary | 4.687 | -0.4% | 43.2 |
| Backoff after a cancelled repair | 4.707 | 0.0% | 41.0 |
| Volatile peers are the last choice | 4.712 | +0.1% | 40.7 |
| All | 4.724 | +0.4% | 42.4 |

Any change sends a run along another path, so differences of a few tenths of a percent may be noise. We had expected the first rule to be expensive, and had planned a wait of some minutes for it. But files are rarely at one copy, and the forecast already repaired most of those.

## The year

The eight populations first ran on the new seeds 31 to 33, with all of the changes to placement and repair (`7bfbbe91`). The expected loss is at most 70 ppm in any run, and no file was lost.
One run of `heavy-tailed` repaired 7% more than Carbonite, and the other populations' runs all less. Carbonite ran on the slightly earlier `c89e9ed7`.

[Performance](../docs/performance.md#durability-and-repair) has the later run of both policies on seeds 71 to 73, at `6f20bb88`, which took 51 CPU-minutes. No file was lost or had over 12 counted copies.
The expected loss was at most 71 ppm in any run, and every run repaired less than Carbonite.

## Hostile churn

The [test](../internal/lab/simulate/README.md#hostile-churn) fails the policy of `f7709667` on 14 of its first 24 seeds, and on 10 with the oracle for last copies alone. That run already had the new order of a source's transfers, which is the gateway's.
The new policy passed seeds 1,000 to 2,999, half of them with 84 shards. In 1,288 of them a volume fell to one copy, 650,416 times in all.
After later changes to the choice of destinations, a second run from seed 3,000 was stopped to free the machine, with 573 seeds passed and none failed.
Of seeds 100,000 to 101,999, one failed and showed [a bug](bugs/last-copy-waited-for-another-source.md). With its fix (`6f20bb88`), that seed and seeds 200,000 to 201,999 passed.

The first version of the test failed 7 of 60 seeds, and two corrections of the test ended that. The simulator planned only every 30 s, so sources idled between small volumes, where a shard leader plans again within a second.
And the oracle did not allow for bytes that had gone to a destination which then departed. The test has no reads, full disks or failing servers.

`TestTrafficCapsLowerTheOnlineUplink` failed with the new rules, at 32% of the idle uplink against a limit of 25%. It depended on which fast peers held no volume: the earlier policy gave 21 to 31% on five seeds of placement.
With smaller volumes both give 3 to 4%, and the limit is now 10%.

## The evening

The generated populations have an evening in which a fifth of the online peers leave within an hour. On three new seeds with 1,000 peers, that hour and the next copied 0.2 to 0.6% of the stored bytes, as with the earlier policy.
The whole night copied 1.6 to 3.6%, which is its share of the daily replacement of lost copies.

When a further 20% of all peers left in the same hour, the two hours copied 2.2 to 6.0%, and the night 11 to 26%; the earlier policy copied 2.0 to 5.9% and 10 to 25%.
Presumably that evening puts volumes below `floor` that had lost a copy earlier, and were not allowed its replacement until then.
