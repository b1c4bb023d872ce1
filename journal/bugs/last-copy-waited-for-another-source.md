# A last copy waited for a transfer that had left its holder

**Found by** seed 100196 of the hostile churn test, the only failure among 2,000 new seeds.

**Symptom.** A volume had one copy for over 14 minutes, although its holder needed under 4 minutes for all its last copies, and sent routine repairs meanwhile.

**Cause.** A repair continues from another holder if its source departs or loses the files, but it stayed in the planned source's budget. That peer had returned with an empty disk, received new copies, and became their only holder.
Its budget for last copies was full with a transfer that waited at a slow peer. The shard leader kept its budgets in the same way as the simulator.

**Fix.** Each assessment moves a repair to the budget of an online holder of its most urgent files, unless its planned source is one.

**Tests.** `TestLastCopyDoesNotWaitForRepairThatLeftItsHolder` runs the leader, and `TestLastCopyDoesNotWaitForTransferOfAnotherSource` that seed.

**Cost.** The peer that takes over starts its own transfers later, as it would have for a planned one.
