# 60% of the peers away for two days

All figures are simulated: 1,000 peers that are 56% online, the archive's reads after a 50% cache, and the mean ppm of unreachable files over three days. The peers leave within an hour. The aim was 5,000 ppm.

## What is in the way

With ten copies, 0.6% of the volumes have only absent holders. Unless they are copied in the hour of the departure, that alone is 4,000 ppm over the three days. The rest comes in the nights, when a last holder sleeps before it has sent its last copies. Reads saturate the remaining uplinks.

So the result depends on the bytes for each peer. A model tester had measured 8,800 to 19,100 ppm with a quarter of them, which makes every transfer four times too fast.

| Seeds 101 and 102 | A quarter of the bytes | All bytes |
| --- | --- | --- |
| Reads leave repair 2% of an uplink, as before | 6,866; 9,807 | 26,753; 19,248 |
| A last copy gets 80% | 3,817; 6,412 | |
| That, and [extra destinations](extra-destinations.md) | 4,263; 4,978 | 14,347; 10,173 |

Seeds 103 and 104 gave 4,740 and 9,066 in the second row, and 5,232 and 8,730 in the third. So the uplink's share is the gain. Extra destinations lower what peers send, from about 230% of the archive to 185%.

## What did not help

| Change | Bytes | Seeds 101 and 102 |
| --- | --- | --- |
| Overdue holders count a tenth in the choice of a destination (against the second row) | A quarter | 4,151; 5,179 |
| That, and a tenfold weight on staying online | A quarter | 5,095; 5,478 |
| An oracle announces the departure, and no volume with two copies waits | All | 14,187; 9,729 |
| The same, and volumes with three are copied | All | 14,036; 10,173 |
| Volumes with two copies get half of an uplink | All | 14,252; 10,645 |
| The oracle, and that half | All | 13,548; 9,939 |

I had expected a detector of mass departures to matter. Even the oracle gains under 5%, because the sources are already busy with last copies. None of these was kept. The tester found that `spare` 8 lowers the figure by a third, and so does an archive without reads. What remains is more copies, or a cache that takes the reads off the peers.

## Result

The aim is **missed**. These seeds were not used for tuning, and no file was lost. Repair is what peers sent in the three days, in % of the archive.

| Seed | A quarter of the bytes: ppm, repair | All bytes: ppm, repair | Carbonite with a quarter: ppm, repair |
| --- | --- | --- | --- |
| 51 | 4,921, 174% | 5,991, 160% | 1,250, 368% |
| 52 | 8,232, 210% | 10,968, 188% | 1,169, 364% |
| 53 | 4,874, 176% | 6,386, 165% | 1,527, 363% |
| 54 | 17,001, 205% | Not run | 1,955, 364% |

Carbonite has no copy limit, and about 12.5 copies. From the second day, the absent peers' space no longer counts, so Holdfast refuses uploads until they return.

```sh
holdfast-lab evaluate --scenarios 60-days --disasters absence --populations tiered --peers 1000 --seed-offset 40 --seed-count 4 --storage-scale 0.25 --step 1m
```
