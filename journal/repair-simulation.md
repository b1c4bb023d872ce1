# The simulation of repair's progress

**Invariant.** Once faults stop, each readable file reaches `floor` useful copies within a bound, as far as slots that are free or can be freed, and suitable online peers, exist.

| Test | Faults |
| --- | --- |
| `TestRandomFaultsKeepPromisesAndConverge` | Departures, wipes, lies, leader changes. It heals the peers before it checks. |
| `TestRandomFaultsEndWithEveryReadableFileAtFloor` | Full, slow, distrusted and leaving holders, which stay so; copies marked after a read error |
| `TestRandomFaultsKeepPromisesAndConvergeWithRestartsAndFailingHolders` | Those, and refused writes, unreported slow uplinks, failing reads, deletes during a transfer, one fault on all holders of a file, and restarts of the coordinators with the gateways |

The third is a new test, so that the others' seeds keep their workloads. Its bound is `departure_timeout` and 34 simulated minutes. A restart discards the roster with its history.
The gateways are mocks, so partitions are not simulated.

**Sensitivity.** The current tests do not compile against `ba8cc53`. Each fix was therefore disabled by a one-line change, through `go test -overlay`, and the third test ran its 50 default seeds once.

| Disabled | Change | Failing seeds |
| --- | --- | --- |
| All of these | | 15 |
| Passing over failed destinations | `isFailedDestination` is false | 14 |
| The probe of slow uplinks | `isTooSlow` ignores `IsSlow` | 2 |
| Reported slow uplinks | `isTooSlow` is only `IsSlow` | 1 |
| The eviction of empty slots | `canEvictUnusedSlots` is false | 1 |
| The same for refusing peers | `finishTransfer` sets `refusedFiles` only for a full one | 1 |
| Repair from distrusted holders | `describeFile` passes all of them to the policy | 1 |
| Activation despite a delete | `activate` checks every copied file | 0 |
| The second read of a failed copy | `reconcileDamage` returns at once | 0 |

The simulation does not detect the last two. A discarded repair is repeated once the deletes stop, and a reconstruction or a rewrite can replace the second read.

**Runs.** On `dc32493`, 1503 seeds of the third test and 498 of the first ended without a failure. Both runs were stopped for lack of time before 2,000.
