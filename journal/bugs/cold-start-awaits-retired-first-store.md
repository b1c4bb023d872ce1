# A cold start awaited stores that a later change had made irrelevant

**Found by** `TestSimulation`, in seed 9024694. It was not shown on real processes, and lost no entry.

**Symptom.** Two of three voters never recovered beside one that could answer but not send. That voter had the longest log, and won 1,400 ballots in a row.

**Cause.** A cold start drops such a candidate only if the other answers suffice. Their winner had yet to apply the group's first store, so it needed evidence that this entry had taken effect, or else every possible store.
That store was retired and had not been asked. The other voter had applied a later change of stores, but only a voter whose configuration was exactly the first counted.

**Fix.** A voter counts if it has applied that configuration, or a later one of the winner's log.

**Test.** The seed is now in `TestSimulationOfUnappliedStoreReplacements`. The mutations' seeds take the same steps as before.

**Cost.** None.

**Old histories.** The [three cases](../empty-log-stores.md#what-remains) in which a cold start continues an old history were compared with the fault model again. The first needs an operator's false statement. The others need old
coordinator disks together with old or empty disks of stores, which the model excludes, and which `TestSimulationFindsLossBeyondFaultModel` shows to fork.
