# The main job before the work on CPU time

These were the figures of [the main job](../docs/main-job.md) for `75560598`, and for `bf7178ff` in the capped variant, beside the third release, `b2fc85d`.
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

- All but one of the third release's 41 misses are Safari's ranges, which it verifies whole and Holdfast [streams](../docs/reads.md#players).
- Single photos are no faster than before. Those in galleries are mostly slower, probably because a gateway loads only [part of a page](../docs/overload.md#pages) at a time.
- A download's first byte waits for the verification of its last. The rival streams unverified bytes.
