# Runs of the main job with browsers

The current figures are those of [`51a8eebd`](#results-at-51a8eebd).

## Before the work on CPU time

These were the figures of [the main job](../docs/performance.md#the-main-job) for `75560598`, and for `bf7178ff` in the capped variant, beside the third release, `b2fc85d`.
Each run had 4,000 files and about 17,900 reads in 45 s. Cells give seeds 2, 3 and 4, or their range. The rival ran once.

| Generator's uplinks | Holdfast | Third release | Rival |
| --- | --- | --- | --- |
| Misses | **0, 0, 0** | 3, 4, 4 | 523 |
| Photos, p50 | 0.09–0.10 s | 0.08–0.09 s | 0.14 s |
| Photos, p99 | 1.07, 0.91, 0.92 s | 0.88, 0.82, 0.88 s | 7.9 s |
| Single photos; those in galleries, p99 | 0.75–0.85 s; 1.13–1.77 s | 0.75–0.84 s; 0.93–1.07 s | 7.0 s; 11.5 s |
| Players: first byte; seek, p99 | 0.35–0.49 s; 0.22–0.35 s | 14–21 s; 0.46–1.04 s | 21 s; infinite |
| Video downloads: first byte, p50 | 0.6–1.1 s | 0.4–0.8 s | 0.02 s |
| Reads unfinished | 16, 7, 12 | 11, 11, 11 | 126 |
| Households' added delay, p95 | 12–14 ms | 12–14 ms | 494 ms |
| Byte hit rate | 51–59% | 54–56% | 56% |
| Gateways' CPU time per GB | 7.4–8.0 s | 7.1–7.7 s | 8.4 s |
| Busy share of the gateways that were not killed | 65–75% | 56–74% | 63–72% |
| Uploads refused; violations | 0; 0 | 0; 0 | 4 of 68; 33 |

| Slow uplinks | Holdfast | Third release | Holdfast, capped | Third release, capped |
| --- | --- | --- | --- | --- |
| Misses | **0, 0, 0** | 5, 6, 3 | **0, 0, 0** | 7, 2, 7 |
| Photos, p50 | 0.10–0.14 s | 0.10–0.13 s | 0.03–0.04 s | 0.04–0.05 s |
| Photos, p99 | 1.41, 1.20, 1.30 s | 1.42, 0.96, 1.05 s | 1.35, 1.12, 1.27 s | 1.23, 0.89, 1.45 s |
| Single photos, p99 | 0.95–1.32 s | 0.90–1.31 s | 0.88–1.07 s | 0.85–1.38 s |
| Photos in galleries, p99 | 1.61–2.73 s | 1.11–1.78 s | 1.54–1.86 s | 0.99–1.65 s |
| Players' first byte, p99 | 0.51–0.75 s | 15–28 s | 0.32–0.41 s | 9–27 s |
| Players' seek, p99 | 0.20–0.33 s | 0.7–3.2 s | 0.29–0.45 s | 0.3–1.6 s |
| Video downloads: first byte, p50 | 0.8–2.3 s | 0.5–1.5 s | 0.5–0.8 s | 0.3–0.7 s |
| Reads unfinished | 13, 10, 15 | 15, 11, 11 | 21, 11, 16 | 23, 6, 13 |
| Households' added delay, p95 | 16 ms | 16–17 ms | 14–15 ms | 15–16 ms |
| Byte hit rate | 55–61% | 54–58% | 69–75% | 67–71% |
| Gateways' CPU time per GB | 7.7–8.3 s | 7.8–8.1 s | 7.5–7.8 s | 7.3–7.6 s |
| Uploads refused; violations | 0; 0 | 0; 0 | 0; 0 | 0; 0 |

In Holdfast's nine runs no player stalled and no file was unreachable. Repair took at most 15 MB of the 0.5 to 1.5 GB written, and files had 8.00 to 8.01 copies.
At most 2 of about 135 homes had a p95 delay of their own above 30 ms.

- All but one of the third release's 41 misses are Safari's ranges, which it verifies whole and Holdfast [streams](../internal/gateway/README.md#players).
- Single photos are no faster than before. Those in galleries are mostly slower, probably because a gateway loads only [part of a page](../internal/gateway/admission/README.md#pages) at a time.
- A download's first byte waits for the verification of its last. The rival streams unverified bytes.

## Results at cfd084f0

The main job is to serve verified reads, with uploads running, through the evening in which a fifth of the peers leave, while a gateway and a shard leader are killed.
A read misses if it fails or takes longer than 1 s plus 2 s per MB.

| Target | Result |
| --- | --- |
| 1 miss in 10,000 in the worst hour, with both populations of uplinks and a 5% cache | **Met** at [reduced size](#what-they-scaled): 0 of 41,285. **Missed** with redirects: 3 of 26,962. |
| The same with 30% of the volunteers capped and a 20% cache | Not measured on this commit; [0 of 53,649](browser-runs.md) on an earlier one |
| Bytes in time for each gateway core: twice the third release's, and three times the rival's | **Missed**: 1.0 to 1.3 times, and 1.4 times |
| Photos, p99: half of the third release's | **Missed**: 0.8 to 1.5 s, against 0.9 to 1.1 s |
| A player's first byte, p99: 1 s | **Met**: at most 0.5 s |
| Delay added to a household, p95: 30 ms | **Met**: 12 to 17 ms |

### Method of those runs

```sh
SEEDS=2 CASES=tiered VARIANTS='old new redirects rival' PROTOCOLS='h2 http' tools/compare-reference.sh OLD_EXECUTABLE \
    --files 3000 --preload-delay 10s --warmup 10s --duration 35s --drain 8s --directory /dev/shm
```

This is the [reference workload](../internal/lab/reference/README.md): 300 members behind emulated home links, 400 reads/s (440 to 470 MB/s) from browsers, three coordinators, and six gateways
with one core each. All are real processes on one virtual machine with 32 AMD EPYC cores. The builds ran alternately, and every body was checked. A failed read counts as infinitely late.

Holdfast is `cfd084f0`, and the third release is `b2fc85d`. The [rival](../internal/lab/reference/README.md#the-rival-seaweedfs-behind-nginx) is SeaweedFS with 8 replicas behind nginx. Redirects were a later phase on Holdfast's cluster.

### Their results

Cells give seed 2, seed 3 with slow uplinks, and seed 4, as far as they ran, or their range.

| HTTP/2 | Holdfast | With redirects | Third release | Rival |
| --- | --- | --- | --- | --- |
| Misses, of about 13,800 reads | **0, 0, 0** | 1, 2 | 4, 6, 7 | 186 |
| MB in time for each gateway CPU second | 159, 151, 117 | 166, 155 | 125, 128, 122 | 118 |
| Gateways' CPU seconds per GB | 6.3, 6.6, 8.5 | 6.0, 6.5 | 8.0, 7.8, 8.2 | 8.0 |
| Bytes between gateways for each byte read | 0.49–0.52 | 0.28, 0.24 | 0.70–0.77 | 0.84 |
| Byte hit rate | 53, 54, 53% | 52, 57% | 55, 57, 53% | 56% |
| Photos, p50 | 59, 77, 138 ms | 124, 131 ms | 86, 101, 142 ms | 101 ms |
| Photos, p99 | 0.81, 0.97, 1.48 s | 0.80, 0.97 s | 0.94, 0.93, 1.09 s | 3.6 s |
| Players: first byte; seek, p99 | 0.27–0.50 s; 0.36–0.52 s | 0.32 s; 0.26–0.58 s | 18–22 s; 1.2–8.9 s | 2.5 s; infinite |
| Video downloads: first byte, p50 | 0.9, 5.2, 1.0 s | 0.8, 3.2 s | 0.8, 0.3, 1.2 s | 0.2 s |
| Uploads, p50 | 146, 166, 244 ms | 131, 167 ms | 233, 232, 322 ms | 3.5 s |
| Reads unfinished | 13, 13, 8 | 13, 13 | 11, 14, 8 | 52 |
| Households' added delay, p95 | 12, 17, 14 ms | 12, 16 ms | 12, 16, 16 ms | 388 ms |
| Uploads refused; violations | 0; 0 | 0; 0 | 0; 0 | 9; 19 |

| Plain HTTP/1.1, seed 2 | Holdfast | Third release | Rival |
| --- | --- | --- | --- |
| Misses | **0** | 4 | 295 |
| MB in time for each gateway CPU second | 188 | 161 | 133 |
| Gateways' CPU seconds per GB | 5.3 | 6.2 | 7.0 |
| Photos, p99 | 1.79 s | 1.58 s | 7.8 s |

- The roofline is 1.3 CPU seconds per GB, or 1.0 without TLS to the clients. [The journal](receive-path.md#distance-to-the-roofline) divides the rest by cause.
- Three cores do not carry this load. With two gateways on each and seed 4, Holdfast missed 17% of the reads and the third release 9%; both used 6.8 to 6.9 s per GB.
- The misses with redirects were redirected reads at the time of a gateway's kill.
- Most of the third release's misses are Safari's ranges, which it verifies whole and Holdfast [streams](../internal/gateway/README.md#players).
- A download's first byte waits for the verification of its last. The rival streams unverified bytes.

### What they scaled

| Quantity | Here | Effect |
| --- | --- | --- |
| Size | 3,000 files, and 41,285 reads in all. A full-size measurement has 10,000 files, and 100,000 reads for each case. | No miss in that many reads bounds the rate at 0.7 in 10,000 with 95% confidence only if misses are independent. They come in bursts: one run of an [earlier commit](browser-workload.md#following-the-misses) had 10. |
| Time | 23:00 to 24:00, after the departures, in 35 s | Churn is 100 times faster, and a run has one kill in 14,000 reads. The hour of the departures was not measured on this commit. |
| Drain | 8 s | Unfinished reads were within their deadlines. Large downloads are therefore not judged, nor are reads without a byte for 60 s. |
| Players | Under 100 in a run | Their p99 is the slowest one. |
| Disks | In memory | Syncs and cache reads are faster than on a disk. |
| Visitors' links | Loopback | Latencies lack the visitor's round trips and transfer time. |
| CPU time | A host with other tenants | Equal phases differ by up to 18%. |

Placement at noon, no cache, scans and other gateway faults were not measured on this commit. The journal has them for [the second release](plain-http-runs.md).

## Results at 51a8eebd

```sh
holdfast-lab reference --gateways 6 --first-hour 23 --hours 1 --seed 41 --uplinks tiered --directory /dev/shm --files 3000 \
    --preload-delay 8s --warmup 9s --duration 21s --drain 5s --phase evening --phase evening,protocol=http
```

The runs with `--uplinks slow` had only the first phase. The third release ran in the same lab, with `--executable` and `--floor 3`, alternately with Holdfast on one virtual machine with 32 AMD EPYC cores.
Cells give seeds 41, 42 and 43, which had 8,195, 8,662 and 8,200 reads and were not used for tuning. Every body was checked, and each phase killed a gateway and the leader of two shards.
No run had a violation, or refused any of its 32 to 37 uploads.

| HTTP/2 | Holdfast | Third release | Holdfast, slow uplinks | Third release, slow uplinks |
| --- | --- | --- | --- | --- |
| Misses | 0, 0, 0 | 1, 28, 3 | 2, 0, 0 | 8, 7, 7 |
| Reads unfinished | 4, 13, 6 | 5, 19, 5 | 55, 14, 9 | 28, 19, 11 |
| MB/s in time, of 464, 471 and 484 offered | 462, 435, 448 | 457, 415, 447 | 360, 438, 436 | 411, 414, 432 |
| MB in time for each gateway CPU second | 182, 155, 180 | 125, 113, 122 | 146, 172, 174 | 118, 111, 114 |
| Gateways' CPU seconds per GB | 5.5, 6.4, 5.6 | 8.0, 8.8, 8.2 | 6.8, 5.8, 5.7 | 8.4, 9.0, 8.7 |
| Bytes between gateways for each byte read | 0.55, 0.57, 0.52 | 0.74, 0.70, 0.79 | 0.54, 0.55, 0.52 | 0.73, 0.78, 0.74 |
| Byte hit rate, % | 55, 54, 56 | 50, 52, 54 | 51, 55, 58 | 59, 56, 59 |
| Photos, p50, ms | 63, 86, 68 | 117, 300, 119 | 59, 65, 78 | 94, 197, 148 |
| Photos, p99, s | 0.83, 1.17, 0.82 | 1.02, 2.54, 0.93 | 1.68, 1.33, 1.24 | 1.74, 2.11, 1.50 |
| Players' slowest first byte, s | 0.41, 0.98, 0.57 | 6.6, 23, 16 | 0.44, 0.48, 0.51 | 22, 24, 19 |
| Players' slowest seek, s | 0.25, 0.35, 0.69 | 0.78, 4.7, 0.69 | 0.83, 0.30, 0.66 | 2.0, 2.4, 0.31 |
| Video downloads: first byte, p50, s | 1.9, 1.4, 0.7 | 0.8, 6.2, 1.1 | 11.8, 5.6, 0.8 | 2.2, 7.3, 5.8 |
| Uploads, p50, ms | 174, 171, 155 | 273, 467, 304 | 184, 162, 182 | 258, 478, 281 |
| Households' added delay, p95, ms | 11, 19, 16 | 12, 18, 14 | 19, 19, 18 | 18, 18, 17 |

| Plain HTTP/1.1 | Holdfast | Third release |
| --- | --- | --- |
| Misses | 0, 0, 0 | 1, 2, 3 |
| Reads unfinished | 5, 13, 6 | 6, 8, 5 |
| MB in time for each gateway CPU second | 214, 165, 219 | 162, 137, 147 |
| Gateways' CPU seconds per GB | 4.7, 6.1, 4.6 | 6.2, 7.3, 6.8 |
| Bytes between gateways for each byte read | 0.54, 0.63, 0.54 | 0.75, 0.77, 0.78 |
| Byte hit rate, % | 55, 51, 56 | 54, 56, 54 |
| Photos, p50, ms | 84, 124, 99 | 84, 144, 109 |
| Photos, p99, s | 1.95, 2.72, 1.59 | 1.88, 2.89, 1.68 |
| Players' slowest first byte, s | 0.46, 0.71, 0.54 | 8.4, 9.2, 15 |
| Video downloads: first byte, p50, s | 1.8, 3.2, 0.8 | 0.2, 2.1, 0.7 |
| Uploads, p50, ms | 122, 156, 147 | 218, 248, 206 |
| Households' added delay, p95, ms | 11, 18, 15 | 10, 17, 14 |

| `--uplinks slow --capped 0.3 --cache 0.2`, HTTP/2 | Holdfast | Third release |
| --- | --- | --- |
| Misses | 0, 1, 0 | 1, 2, 4 |
| Reads unfinished | 11, 13, 10 | 11, 5, 7 |
| MB/s in time | 443, 435, 432 | 451, 456, 443 |
| MB in time for each gateway CPU second | 186, 193, 174 | 129, 133, 137 |
| Gateways' CPU seconds per GB | 5.4, 5.2, 5.7 | 7.8, 7.5, 7.3 |
| Bytes between gateways for each byte read | 0.63, 0.62, 0.70 | 0.69, 0.71, 0.71 |
| Byte hit rate, % | 72, 70, 67 | 70, 69, 72 |
| Photos, p50, ms | 11, 15, 10 | 37, 60, 44 |
| Photos, p99, s | 1.38, 1.29, 1.34 | 1.19, 1.35, 1.37 |
| Players' slowest first byte, s | 0.44, 0.44, 0.75 | 9.7, 7.1, 19 |
| Video downloads: first byte, p50, s | 2.9, 3.6, 10.3 | 0.2, 0.9, 1.5 |
| Uploads, p50, ms | 209, 201, 230 | 282, 287, 260 |
| Households' added delay, p95, ms | 17, 17, 17 | 17, 16, 16 |

- The capped runs had a quiet host. Holdfast's miss was a photo by link, late at the killed servers' return. Five of the third release's seven were Safari's ranges. Holdfast's video downloads started later in all three, and its photos' p99 was no lower.
- Holdfast's two other misses were a photo and a video download by hash, both late around the kills, and neither at the killed gateway. That run is worse than the third release's in bytes in time, unfinished reads, hit rate and videos' first byte. The cause was not investigated.
- Of the third release's 60 misses without caps, 32 were Safari's ranges, 24 late photos, three refused photos and one a late video.
- The virtual CPUs waited for the host's for 747 s during the third release's runs of seed 42, 229 s during those of seed 43, and 307 s during Holdfast's of seed 42. The others waited 33 to 38 s. This favors Holdfast, and without caps only seed 41 is a quiet comparison: 1.46, 1.24 and 1.32 times the bytes for each CPU second. The only photo p99 under half of the third release's is from seed 42.
- The runs were scaled [as above](#what-they-scaled), but the hour took 21 s and the drain 5 s, so a run has one kill in 8,400 reads, and the killed servers return after 7 s.
- The rival and redirects did not run again. Their latest figures are [those beside `cfd084f0`](#their-results).
- The first version, `5713c71`, cannot run this workload: its gateway exits with `unknown flag: --s3-address`.
