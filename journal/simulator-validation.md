# Validating the simulator

## Problem

The simulator calls the coordinator's policy code, but has its own model of detection, transfers and the shard leader. A difference there would make every simulated
figure wrong. The test is 520 real peer processes against the simulator on the same peers and hours. Later figures are [below](#results-with-replacement-of-lost-copies).

## Comparisons

Cells are real / simulated. The policy was tuned between rows, so compare only within a row.

| Step | Trace | Repair, % per day | Unreachable, ppm |
| --- | --- | --- | --- |
| 1. `benchmark` and `simulate`, matched by their flags | `synthetic-evening` | 9.0 / 5.7 | 2.9 / 0 |
| 2. The simulator also stores every volume at the start | `synthetic-evening` | 2.56 / 2.41 | 0 / 3.5 |
| The same with target 4 | `synthetic-evening` | 43.0 / 39.7 | 245 / 282 |
| The same at time scale 720 | phones | 12.0 / 8.5 | 13 / 6 |
| 3. Half of the simulated departures are seen at once; time scale 240 | phones | 10.4 / 9.6 | 0.5 / 2.5 |

**Step 1 differed by 58%.** The benchmark stores all files at midnight, on the 42% of peers that are online then. The simulator uploaded over a whole day, so its volumes
had holders from all hours. `PreloadedVolumeCount` removed the difference. The policy also changed between the two steps, so the cause is inferred, not isolated.

**The phones differed by 42%.** Half of a replay's departures close their connections and half are silent. The simulator used the mean delay for all of them, which hid every absence under
4.5 minutes, and the phones' median absence is under a minute. Simulating the same run with other models of detection gave:

| Model | Repair, % per day; real is 12.0 |
| --- | --- |
| All after 4.5 minutes | 8.6 |
| **Half at once, half after 9 minutes** | 9.4 |
| That, and peers take 30 or 60 trace seconds to start | 10.0, 10.2 |
| All at once | 11.7 |

The first correction is real, and became `InstantDetectionShare`. The rest belongs to the replay: it ends a paused process when the peer's next session starts, so the coordinator
sees every absence, and a process's start lasts long in compressed time. Both shrink with the time scale, and at 240 the difference was 8%.

The comparison was expected to expose a bug in the coordinator, and did not. No run had a violation.

## Limits

- Each real run was made once. The simulator's seeds alone spread repair by up to 10% around their mean.
- With default settings, unreachable time is a few events, so only the runs with target 4 test it.
- Real transfers of 16 KiB take milliseconds. The simulator's model of long transfers that share an uplink with reads is untested.

## Results with replacement of lost copies

`holdfast-lab validate` runs the [benchmark](../internal/lab/README.md) once and the simulator with five seeds, on the same peers, hours, settings and number of volumes.

```sh
holdfast-lab validate --trace synthetic-evening --peers 150 --warmup-days 30 --hours 264 --volumes 1500
holdfast-lab trace generate --peers 150 --days 60 --seed 12 --absence-reduction 0.23 --output-directory generated
holdfast-lab validate --trace generated --peers 0 --warmup-days 30 --hours 288 --volumes 1500
```

Each run has about 150 peer processes, two gateways and one coordinator with the default settings, on 4 shared cores of a 32-vCPU AMD EPYC virtual machine.
It replays 11 or 12 days in as many minutes, which is long enough for lost copies to be replaced. The first trace is a [named one](../internal/lab/trace/README.md#named-traces).
Cells are real / mean of the simulations, with the range of the seeds in parentheses.

| | `synthetic-evening` | Generated |
| --- | --- | --- |
| Repair, % of stored bytes per day | 10.4 / 11.2 (10.8 to 11.5) | 7.64 / 7.77 (7.41 to 7.97) |
| Correlation of hourly repair | 0.87 | 0.84 |
| Unreachable, ppm | 13.1 / 11.6 (5.6 to 16.6) | 0 / 0.5 (0 to 1.3) |
| Real reads that missed | 2 of 65,854 | 0 of 71,822 |
| Copies written per file | 9.15 / 9.23 | 8.93 / 8.93 |
| Most counted copies | 12 / 12 | 11 / 10 to 11 |

Repair agrees within 7%, and unreachable time within the range of the seeds. With seed 11, which has only about 180 repairs, it was 1.01 / 1.02 and the correlation 0.39.
The real figure is the coordinator's view, sampled every 10 trace minutes, so it omits the time until a departure is detected.

### What the comparison scales

| Quantity | Real processes | Simulator |
| --- | --- | --- |
| Volumes | 4,000 by default, of four 4 KiB files, stored before churn starts | The same number, larger by the time scale, so that an uplink needs the same trace time |
| Detection | Half of the departures at once, the others after 750 ms: 18 trace minutes at the default scale of 1,440 | The same shares and trace time |
| Reads | 100 per second, uncached | None |

The comparison does not test placement by measured uplink, transfers that take minutes, or repair that competes with reads for an uplink.

A replay ends a paused peer when its next session starts, so the coordinator sees even absences that are shorter than the detection time. The simulator does not.
On a trace with many such absences, choose a time scale at which detection takes a few trace minutes.
