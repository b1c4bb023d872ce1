# A sole voter led from an old disk beside a slow learner

**Found by** `TestRecovery/OldDiskOfSoleVoter`, once, under the race detector on an overloaded machine.

**Cause.** Only its learners can show that a sole voter's disk is old, and it waited one second for them. That the learner was that late in the failed run is inferred from the log's times.

**Fix.** It waits 10 s for a learner that does not answer. A later one is left to the [witnesses](../../internal/coordinator/README.md#old-disks).

The first fix made one call, and a model tester showed that the dial's timeout ended it after 3 s. Failed calls are now repeated.

**Tests.** `TestRecovery/OldDiskBesideSlowLearner` and `TestRecovery/OldDiskBesideLateLearner`.

**Cost.** A sole voter starts up to 10 s later while a learner is silent or down.
