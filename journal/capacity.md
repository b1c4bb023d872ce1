# Refusing uploads before the stored files suffer

## Problem

The simulator had never passed free space to the policy. A model tester added that, started at 300 TB on the archive's 8,250 TB of quotas, and uploaded 21.6 TB a day. The cells are two runs, with 300 and 500 peers and scaled quotas.

| Quota used | Day | Unreachable, ppm | Uploads refused |
| --- | --- | --- | --- |
| 50 to 70% | 7 to 14 | 7, 12 | 0 |
| 80% | 15 to 19 | 54, 25 | 8%, 2% |
| 90% | 19 to 22 | 4,490, 2,851 | 19%, 27% |
| 98% | 23 to 28 | 12,518, 7,259 | 59%, 77% |

Availability fails long before the disks are full, because the stable peers fill first. With 6% free on every peer, real coordinators repaired a loss of 30% of the peers only to three copies. The first alert came at 87% use, and the manual's "nine times the stored bytes" gave hundreds of ppm. On real processes, [old files sank to four copies](bugs/uploads-take-space-of-lost-copies.md).

## The rule

| Option | Result |
| --- | --- |
| Stop at a share of the used disk space | Rejected without a run. A lost copy frees space on paper, which is the bug. |
| A prototype: files times `target` at most half of the quotas | 4 and 13 ppm at 515 TB; 49 ppm at 70%. It wastes a fifth of always-on peers, and half of a cluster of eight, which needs no room for repair. |
| The size of which 70% of the peers can hold the needed copies, at most one each | Chosen. The [policy's README](../internal/policy/README.md#capacity) defines it. |

The needed copies follow the measured online share, since home computers collect about ten copies and always-on peers eight. Its one constant was chosen on seeds 101 and 102 with 500 peers: 0.015% gave 499 and 532 TB with 16 and 9 ppm, 0.022% gave 521 and 556 TB with 18 and 10, and 0.03% gave 541 and 578 TB with 21 and 11.

- **Few peers.** That formula gives 0 for fewer than 12 peers. But a peer with space for all files never lacks room for a repair. So the capacity is at least what three such peers hold, and one tiny peer cannot block a small cluster. That holds [for any number of peers](bugs/further-peer-lowers-capacity.md), or a further one would lower the capacity.
- **A wrong start.** The first version also let only those large peers take uploads beyond the first bound. That changed nothing, because repair then filled the small ones, and it was deleted.
- **Absent peers** count for a day, or while their absence is ordinary. Counting them until their expiry would, by calculation, admit 28 MB in the tester's run, whose 16 peers hold 22 at eight copies.
- **The files' size.** The prototype multiplied its own shard's by the shard count, so one video would have closed a shard of a small cluster. Every replica now keeps a total, and a coordinator sums its own. The total includes pending uploads, or parallel ones would all pass the check. A check is one read for each shard.

## What did not help

In full clusters of 500 peers, 88% of the unreachable time belonged to volumes at the copy limit, and as much to those without a holder that is online 80% of the time. Those peers were 100% full. So I tried to keep their space for the last slots. The cells are ppm when full, with 1,500 peers, on seeds 101 and 102, at 534 and 543 TB.

| Change | ppm |
| --- | --- |
| None | **3.3, 3.5** |
| A disk price by the peer's value: weight 1, weight 5, and weight 2 from a lower use | 4.0, 4.2; 5.2, 5.4; 4.7, 5.3 |
| Peers over 80% online, or over 65%, keep 30% for the later slots | 4.4, 4.7; 5.3, 4.3 |
| A repair's price grows fourfold with each slot | 3.9, 4.1 |
| Overdue holders count a tenth in the choice of a destination | 4.6, 6.1 |

None was kept. The 10 to 18 ppm above come from the small population: 500 peers have only about 20 stable ones.

## Result

Simulated on seeds that were not used for tuning, with [extra destinations](extra-destinations.md) and uploads at the archive's peak rate. Sizes are scaled to 30,000 peers, and ppm is for the last 23 of 100 days. No file was lost, and every accepted upload had eight copies.

| Population | Peers, share of the bytes | Seeds | Stored, TB | Unreachable, ppm |
| --- | --- | --- | --- | --- |
| `tiered` | 2,000, a fifth | 51, 52, 53 | 520, 533, 530 | 13.9, 4.9, 6.7 |
| `slow` | The same | The same | The same | **19.8**, 8.9, 8.9 |
| `tiered` | 30,000, a twenty-fifth; steps of 4 minutes | 51 | 530 | **18.1** |

The aim was 500 TB with 15 ppm, which two runs **miss**. Seed 51 is the worst in every row, and I did not trace why. With 30,000 peers, a volume is also over a tenth of the smallest scaled quota. Tuning runs had suggested that extra copies cause two fifths of this time, so I tried making none in advance once half of all space is used. The first row became 13.5, 4.9 and 7.3 ppm, for 15 to 25% more bytes sent, so that was not kept.

At 300 TB, with 1,000 peers and all of their bytes, 60 days had 0.16 to 0.20 ppm on the same seeds.

```sh
holdfast-lab evaluate --scenarios full --populations tiered,slow --seed-offset 40 --seed-count 3 --storage-scale 0.2 --step 2m --baselines ''
```

The hostile churn test now also draws full disks, saturating readers and shared computers. The fifth release's policy fails 17 of its first 40 seeds, 9 of them by an upload. This one passed 2,000 new seeds. One earlier failure was the simulator's: it refused by a capacity that was an hour old.
