# The main job after the new admission

Did [admission by queue](admission-by-queue.md) add misses or gateway CPU time to the main job with full-size files? These runs show neither.
All ran on one otherwise idle virtual machine at a time, with 32 AMD EPYC cores. Every run is listed.

## Against the fourth release

`f7709667` and `ce3c4440` ran alternately, both in the lab of `ce3c4440`, on seeds that were not used for tuning.

```sh
holdfast-lab reference --executable "$EXECUTABLE" --gateways 6 --first-hour 23 --hours 1 --seed "$SEED" --uplinks tiered \
    --directory /dev/shm --files 3000 --preload-delay 8s --warmup 9s --duration 21s --drain 5s --phase evening
```

Cells give seeds 501, 502 and 503, which had 8,337, 8,648 and 8,090 reads.

| Measure | `ce3c4440` | `f7709667` |
| --- | --- | --- |
| Misses | 0, 0, 0 | 0, 0, 0 |
| Reads unfinished | 9, 10, 4 | 9, 9, 4 |
| MB/s in time, of 494, 502 and 422 offered | 450, 450, 420 | 450, 462, 420 |
| MB in time for each gateway CPU second | 185, 195, 174 | 177, 186, 176 |
| Gateways' CPU seconds per GB | 5.41, 5.14, 5.73 | 5.64, 5.37, 5.69 |
| Bytes between gateways for each byte read | 0.55, 0.56, 0.53 | 0.57, 0.55, 0.54 |
| Byte hit rate, % | 53, 56, 53 | 53, 56, 53 |
| Photos, p50, ms | 60, 61, 57 | 64, 58, 61 |
| Photos, p99, ms | 806, 689, 837 | 803, 746, 837 |
| Players' slowest first byte, ms | 509, 334, 370 | 363, 214, 436 |
| Safari's slowest first byte, ms | 612, 334, 385 | 363, 215, 436 |
| Players' slowest seek, ms | 612, 235, 385 | 353, 215, 234 |
| Video downloads: first byte, p50, s | 1.50, 0.35, 0.69 | 1.09, 1.36, 0.75 |
| Uploads, p50, ms | 218, 178, 170 | 196, 195, 200 |
| Slowest upload, s | 1.0, 0.7, 13.1 | 0.7, 0.6, 10.1 |
| Households' added delay, p95, ms | 14, 11, 15 | 14, 12, 15 |
| Uploads refused; violations | 0; 0 | 0; 0 |

Seed for seed, `ce3c4440` serves 1.04, 1.05 and 0.99 times the bytes for each CPU second. Its median lies within the range of `f7709667`, so this is no gain.
Its slowest seek and slowest upload were slower on all three seeds, and its players' slowest first byte on two. Each is one request of a run, so three pairs do not separate that from noise.
Slow uplinks, capped peers, plain HTTP, redirects, the third release and the rival were not measured again.

## The run that missed 213 reads

An earlier build missed 213 reads in one of five runs of this command. Neither its seed nor its causes were kept. `ce3c4440` missed none of 110,864 reads on seven new seeds, with no violation and no refused upload.

```sh
holdfast-lab reference --members 200 --files 2000 --gateways 4 --duration 60s --drain 15s --directory /dev/shm --seed "$SEED"
```

| Seed | Reads | Misses | Unfinished | MB in time for each gateway CPU second | Photos, p50; p99, ms |
| --- | --- | --- | --- | --- | --- |
| 601 | 15,772 | 0 | 9 | 189 | 85; 782 |
| 602 | 15,982 | 0 | 1 | 201 | 96; 924 |
| 603 | 15,673 | 0 | 4 | 184 | 61; 673 |
| 604 | 16,036 | 0 | 3 | 193 | 95; 1,101 |
| 605 | 16,166 | 0 | 3 | 199 | 68; 719 |
| 606 | 15,998 | 0 | 6 | 196 | 74; 795 |
| 607 | 15,237 | 0 | 4 | 203 | 82; 1,041 |

This does not show that the cause is gone. A failure in one run of five would spare seven runs with a probability of 21%, and these runs had their disks in memory.

### Fourteen more seeds

`b7445b89` and the later `64a4497e` ran that command alternately, each in its own lab, with a new seed for each run. They missed none of 222,747 reads, refused none of 878 uploads, and had no violation.
A run took 133 to 149 s. Seeds 715 and 716 were planned, but not started for lack of time.

| Seed | Commit | Reads | Misses | Unfinished | Gateways' CPU seconds | MB in time for each gateway CPU second | Photos, p50; p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 701 | `b7445b89` | 15,527 | 0 | 7 | 95 | 187 | 82; 1,060 |
| 702 | `64a4497e` | 15,501 | 0 | 5 | 98 | 193 | 68; 800 |
| 703 | `b7445b89` | 16,751 | 0 | 1 | 100 | 194 | 77; 812 |
| 704 | `64a4497e` | 15,765 | 0 | 2 | 92 | 201 | 83; 877 |
| 705 | `b7445b89` | 15,826 | 0 | 7 | 96 | 195 | 79; 911 |
| 706 | `64a4497e` | 15,602 | 0 | 7 | 99 | 195 | 100; 963 |
| 707 | `b7445b89` | 15,986 | 0 | 1 | 97 | 201 | 79; 760 |
| 708 | `64a4497e` | 16,631 | 0 | 2 | 98 | 201 | 73; 812 |
| 709 | `b7445b89` | 16,113 | 0 | 3 | 103 | 193 | 103; 915 |
| 710 | `64a4497e` | 16,471 | 0 | 4 | 110 | 180 | 81; 911 |
| 711 | `b7445b89` | 16,431 | 0 | 6 | 104 | 184 | 99; 1,196 |
| 712 | `64a4497e` | 15,004 | 0 | 6 | 92 | 195 | 80; 827 |
| 713 | `b7445b89` | 15,176 | 0 | 2 | 101 | 179 | 87; 924 |
| 714 | `64a4497e` | 15,963 | 0 | 8 | 97 | 194 | 109; 946 |

On seeds 701 and 706, gateway 3 failed one health check as `unavailable` without a fault. The cause was not examined.

| Median (range) | `b7445b89` | `64a4497e` |
| --- | --- | --- |
| MB in time for each gateway CPU second | 193 (179 to 201) | 195 (180 to 201) |
| Photos, p50, ms | 82 (77 to 103) | 81 (68 to 109) |
| Photos, p99, ms | 915 (760 to 1,196) | 877 (800 to 963) |

Each median of `64a4497e` lies within the range of `b7445b89`, so the fixes between them show no cost. The two ran different seeds, so a cost of a few percent could go unseen.

### The last six seeds

`64a4497e` and the later `9dc40cd5` ran the command alternately, with the lab's default directory instead of `/dev/shm`. They missed one of 97,952 reads, refused no upload, and had no violation.

| Seed | Commit | Reads | Misses | Unfinished | MB in time for each gateway CPU second |
| --- | --- | --- | --- | --- | --- |
| 715 | `64a4497e` | 17,047 | 0 | 5 | 202 |
| 716 | `9dc40cd5` | 15,788 | 0 | 3 | 188 |
| 717 | `64a4497e` | 15,603 | 1 | 5 | 195 |
| 718 | `9dc40cd5` | 17,356 | 0 | 4 | 193 |
| 719 | `64a4497e` | 15,831 | 0 | 5 | 188 |
| 720 | `9dc40cd5` | 16,327 | 0 | 7 | 194 |

The miss was a late photo at the time of a fault. On seeds 716 and 720, one unfinished read had received no byte for 60 s. Their causes were not traced; a [download can wait behind last copies](bugs/last-copy-repairs-starve-reads.md).
On seeds 718 and 720, gateway 3 again failed one and two health checks outside its faults. It is the one that the lab kills, and the lab excuses it for 5 s after the planned restart, so its start probably took longer.

With [seeds 301 to 303](admission-by-queue.md), that makes the 30 seeds that were set for closing the issue, with one miss in all. A failure in one run of five would spare 30 runs with a probability of 0.1%, and one in twenty with 21%.
The cause of the 213 misses stays unknown.

## One gateway beyond its CPU capacity

One run of each load at `ce3c4440`, with a script that is not in this repository. It starts 16 peers and one gateway on one core, finds the capacity, and offers each multiple for 20 s, with at most 7,500 requests in flight.
Cells are requests a second. No answer was wrong, and every request was in time at half the capacity afterwards.

| Load | Capacity | Multiple | In time | Late | Status 503 | Not sent, at the generator's limit |
| --- | --- | --- | --- | --- | --- | --- |
| Photos of 1.5 MB | 569 | 2 | 777 | 0 | 361 | 0 |
| | | 5 | 795 | 0 | 2,050 | 0 |
| Reads of 60 kB | 7,092 | 2 | 6,531 | 1,376 | 4,780 | 1,498 |
| | | 5 | **4,880** | 2,089 | 5,419 | 23,073 |

Small reads at five times the capacity kept 69% of it, which **misses** the script's threshold of 70%. The generator sent only 35% of that load.
Of the offered reads by hash, 22% were in time, and of those by name and through S3, 4 to 5%. The uploads, 0.4% of the requests, were in time in 1% of the cases at twice the capacity, and in under 1% at five times.
