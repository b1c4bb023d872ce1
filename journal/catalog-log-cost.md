# The cost of the catalog log

## Problem

With the [catalog log](catalog-log.md), log stores in the gateways sync every Raft entry before it is applied. That was expected to add 3 to 6 ms to an upload.

## Method

```sh
holdfast-lab throughput --systems holdfast --workloads put-small --gateways 3 --duration 3s --connections 1   # and 64
```

`d7aff8a` and `b2fc85d` ran alternately, three times each, on one 32-core virtual machine. One coordinator, 3 gateways and 12 peers were real processes on loopback.
Files have 16 KiB. All processes shared one ext4 file system, on which a synced write of 4 KiB took 0.23 to 0.35 ms.

## Results

| Median (range) | `d7aff8a` | `b2fc85d` | Change |
| --- | --- | --- | --- |
| 1 connection, native, p50 | 8.66 ms (8.16–8.78) | 6.14 ms (5.96–6.64) | +2.5 ms |
| The same, p99 | 13.6 ms (12.9–14.4) | 8.8 ms (7.9–9.0) | +4.8 ms |
| 1 connection, S3, p50 | 11.74 ms (10.74–12.57) | 7.99 ms (7.57–8.63) | +3.8 ms |
| The same, p99 | 16.8 ms (16.2–17.6) | 12.9 ms (10.9–13.1) | +3.9 ms |
| 64 connections, native, uploads/s | 1,610 (1,296–1,633) | 1,529 (1,177–1,631) | Within the range |
| The same, coordinator's CPU time per upload | 0.86 ms (0.86–1.00) | 0.71 ms (0.69–0.91) | Within the range |
| 64 connections, S3, uploads/s | 1,148 (775–1,195) | 1,331 (1,259–1,568) | **−14%** |
| The same, coordinator's CPU time per upload | 1.86 ms (1.85–2.17) | 1.22 ms (1.13–1.28) | **+53%** |

The added median latency is within the expected range for S3, and just below it for the native API. Every run's S3 rate is below every rate of `b2fc85d`.
The vCPUs waited for the host for about 60 s in total in the run with 775 uploads/s, and for under 4 s in the other two runs of `d7aff8a`.

Behind emulated home links, in the [main job](plain-http-runs.md#the-catalog-log-against-the-third-release), the median upload took 13 ms longer. Three runs of 31 uploads cannot resolve that:
three more runs of `b2fc85d` gave 218 to 250 ms. The main job was measured on a later commit, because at `d7aff8a` its replay could not set the policy clock before the first gateway started.

## Limits

- The commits differ in more than the log, including the default floor (6 against 3). No profile was taken, so the log's own share is unknown.
- A network between the servers, or disks with slower syncs, would add more latency. Several coordinators were not measured.
