# Validating the simulator

## Problem

The simulator calls the coordinator's policy code, but has its own model of detection, transfers and the shard leader. A difference there would make every simulated
figure wrong. The test is 520 real peer processes against the simulator on the same peers and hours. Current figures are in `docs/simulator-validation.md`.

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
