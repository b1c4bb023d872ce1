# Repair bytes of a replayed evening, before and after the fixes of repair

**Method.** Real processes on one machine: 150 peers, two gateways and one coordinator with the default numbers of copies. A generated trace, after its seven days of warm-up, was replayed for
24 hours in 240 s, which gives each time zone one evening. Small volumes make the number of repair decisions large enough to count. Each version ran under its own `holdfast-lab`, once for each seed,
while other jobs loaded the machine.

```sh
holdfast-lab benchmark --peers 150 --hours 24 --time-scale 360 --files 10000 --max-volume-bytes 131072 \
    --read-rate 100 --upload-rate 0 --disk-scans 1 --seed SEED --json
```

| Seed | Departures | Stored bytes | Repair bytes, `ba8cc53` | Repair bytes, `8fea49b` |
| --- | --- | --- | --- | --- |
| 1 | 235 | 161,115,120 | 1,029,306 | 952,857 |
| 2 | 221 | 160,099,210 | 1,134,737 | 0 |
| 3 | 232 | 174,590,731 | 13,938,673 | 14,355,559 |
| Sum | | 495,805,061 | 16,102,716 (3.2%) | 15,308,416 (3.1%) |

No run had a violation or a sample with an unreachable file. With the default volume size, seed 1 repaired nothing on `ba8cc53`.

Placement is random, so three runs show no difference between the versions. The replay has no partition, full disk or slow holder, which are the cases that the fixes change. Later commits were not replayed.

## The third release

A later comparison had suggested a rise from 10.9 to 19.5 MB since `ba8cc53`. Its command was not recorded. The command above, with both releases running at the same time on four saturated cores, shows no rise:

| Seed | `ba8cc53` | `b2fc85d` |
| --- | --- | --- |
| 1 | 4,217,093 | 2,674,584 |
| 2 | 699,147 | 396,083 |
| 3 | 14,074,358 | 11,189,827 |

One release varies fourfold on one seed, as seed 1 shows in the two tables. Both releases' simulators give the same figures on `synthetic-evening` to the last digit, and two runs each of
`holdfast-lab reference --members 100 --files 300 --phase evening` repaired nothing. The reported difference is about one video.
