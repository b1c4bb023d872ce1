# The main job with plain HTTP clients

These runs preceded the [browser workload](browser-workload.md). Clients used plain HTTP/1.1 without galleries or Safari, files were placed at noon,
and nothing failed during an evening. A miss counted as its deadline in the percentiles. The lab and `tools/compare-reference.sh` of `b2fc85d` repeat them.
Unless a section names another commit, "Holdfast" is `ba8cc53`. It missed 0.4 reads in 10,000 with the generator's uplinks, and 10 with slow ones.

## Method

This was the [reference workload](../internal/lab/reference/README.md): 300 members behind emulated home links, 10,000 full-size files, 400 reads/s from plain HTTP clients,
and caches of 5%. Two trace hours take 170 s, with 34,000 reads in each. The first release is `e21b538`, and the [rival](../internal/lab/reference/README.md#the-rival-seaweedfs-behind-nginx) is SeaweedFS with 8 replicas behind nginx.

Each run had 32 virtual machines: a coordinator with 2 vCPUs, and 8 gateways, 6 load generators and 17 peers' hosts with 4 each. Their network is a user-space tunnel, which
takes about half of a gateway machine's busy time and carries about 500 MB/s. Processor speeds differ by up to a factor of two. The systems rotated over three sets of machines
for each population. Cells give seeds 2, 3 and 4, or their range. Holdfast's seeds 2 and 3 were run again after [fixes](fetch-scheduler.md#the-first-final-run-failed) that seed 2 prompted.

## Results

| Generator's uplinks | Holdfast | First release | Rival |
| --- | --- | --- | --- |
| Misses in the worst hour | **0, 2, 2** | 4,105; 4,240; 3,176 | 15,497; 6,937; 13,196 |
| Photos, p50 | 78–99 ms | 66–77 ms | 243–379 ms |
| Photos, p99 | 1.1 s | 31–36 s | 24–34 s |
| Players: first byte; seek, p99 | 0.42 s; 0.43–0.47 s | 39–42 s; 31–43 s | 24 s; 24–35 s |
| Playing time stalled | 0 | 30–47% | 28–53% |
| Video downloads: first byte, p50 | 1.3–1.7 s | 57–74 s | 0.1–0.2 s |
| Reads without a byte for 60 s | 5, 7, 1 | 236, 247, 174 | 0 |
| Households' added delay, p95 | 15–16 ms | 419–444 ms | 500 ms |
| Byte hit rate | 54–58% | 58–60% | 62–70% |
| Uploads refused or failed | 0 | 0 | 80–95% |
| Wrong bodies | 0 | 0 | 101, 148, 92 |

| Slow uplinks | Holdfast | First release | Rival |
| --- | --- | --- | --- |
| Misses in the worst hour | **98, 5, 0** | 7,905; 7,546; 8,847 | 15,137; 15,932; 18,405 |
| Photos, p50 | 76–81 ms | 56–79 ms | 164–1,233 ms |
| Photos, p99 | 3.5, 1.8, 1.5 s | 48–59 s | 25–36 s |
| Players: first byte; seek, p99 | 0.43–0.55 s; 0.33–0.70 s | 53–66 s; 61–72 s | 28–30 s; 35–47 s |
| Playing time stalled | At most 0.01% | 42–73% | 67–81% |
| Video downloads: first byte, p50 | 22, 1.9, 2.4 s | 81–107 s | 0.1–2.0 s |
| Reads without a byte for 60 s | 159, 17, 15 | 802; 687; 1,025 | 0 |
| Households' added delay, p95 | 17–19 ms | 462–468 ms | 500 ms |
| Byte hit rate | 59–64% | 64–66% | 83–97% |
| Uploads refused or failed | 0 | 0 | 89–97% |
| Wrong bodies | 0 | 0 | 8, 17, 22 |

Hit rates count only delivered bytes, so they rise when uncached reads fail. In Holdfast's six runs no file was unreachable, repair took at most 12 MB of the
2.2 to 3.4 GB written, and files had 7.99 to 8.01 copies. No home's p95 delay was above 30 ms.

- With slow uplinks and seed 2, most holders of the sampled misses were over 95% busy, and 40 downloads were unfinished at the end. All files are placed at noon, so
  only the members that are online then have any; an archive that grew over a week would use the others too.
- A download's first byte waits for the verification of its last, which takes minutes for the largest videos. The rival streams unverified bytes.

## The catalog log against the third release

On one 32-core virtual machine, alternately with the third release, `b2fc85d`, three runs each:

```sh
holdfast-lab reference --members 100 --files 800 --gateways 3 --duration 50s --warmup 10s --drain 15s --phase evening
```

| Median (range) | `5e53aa1`: catalog log, floor 6 | `b2fc85d`: floor 3 |
| --- | --- | --- |
| Misses in 6,620 reads | 0 | 0 |
| Photos, p99 of the second hour | 1.02 s (0.90–1.22) | 1.07 s (0.91–1.29) |
| Photos, p99 of both hours | 0.88 s (0.77–0.92) | 0.82 s (0.77–0.98) |
| Players' seek, p99 | 0.30 s (0.18–0.36) | 0.44 s (0.26–1.76) |
| Gateways' CPU time per GB | 11.4 s (10.4–14.4) | 10.1 s (9.7–11.4) |
| Uploads, p50 of 31 | 255 ms (242–274) | 242 ms (239–249) |
| Preload of the 800 files | 25.0 s (24.7–28.1) | 21.4 s (21.3–21.7) |
| Refused uploads; repair bytes; violations | 0; 0; 0 | 0; 0; 0 |

The host was busier in the runs of `5e53aa1`: its vCPUs waited 115 to 555 s in total per run, against 1 to 75 s. That may explain part of the higher times.
A run has few seeks, so their p99 is the slowest one. In each run, 4 to 8 reads were unfinished, and within their deadlines, at the end.
On loopback, a small upload takes [2.5 to 3.8 ms longer](catalog-log-cost.md) than in `b2fc85d`, and the peak rate of small S3 uploads is 14% lower.


## Variants

Worst-hour miss rates with the generator's and with slow uplinks. Each is one run of 12 to 30 s.

| Phase | Holdfast | First release | Rival |
| --- | --- | --- | --- |
| No cache, seed 2 | 0.38%; 36% | 65%; 83% | 75%; 100% |
| 20% cache, seed 3 (byte hit rates of 68 to 77%) | 0; 0 | 0.5%; 7.2% | 4.4%; 12% |
| Control: ample links and no churn | 0; 0 | 0; 0 | 0; 0 |
| The same: photos, p99 | 0.56 s | 0.49 s | 1.2 s |
| Uniform scan with 40% of the members online: share of the roofline in time (target: 90%) | **82%; 70%** | 24%; 19% | 25%; 15% |

In a scan with slow uplinks, 1.5 GB/s of reads, about five times the capacity, gave 274 MB/s in time, and misses returned to their earlier level 2 s after it.
Twice the capacity gave 208 MB/s, against a roofline of 285. Neither refused an upload.

## Failed gateways

One of eight gateways fails for 8 s, at 600 reads/s, which keeps the busiest gateway machine 70% busy. Each row is one run of 14,400 reads.

| Fault | Misses at the other gateways | At the failed one |
| --- | --- | --- |
| Killed | 0 | 0 |
| Paused | 0 | 90 |
| Sends nothing | 0 | 104 |
| Runs a tenth of the time | 1 | 0 |

Plain clients keep the requests that they sent before their next health check. The [Go client](../client/README.md#routing) moves them.
