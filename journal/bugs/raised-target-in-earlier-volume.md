# A file stayed below `floor` after `target` was raised

**Found by** a model tester, in a failed run of CI: seed 6 of `TestRandomFaultsKeepPromisesAndConvergeWithRaisedSettings`. New seeds of that test failed in 3 of 100 runs.

**How it showed.** A file was uploaded with six copies. One was wiped, and two holders stayed away for five days. It kept three reachable copies at a `floor` of four.

**Cause.** The target was on record for each volume. The content had been deleted earlier, and an offline holder's dead copy returned it to a volume from the time of a target of four.
Three copies and two doubtful ones were enough for that. The new seeds also showed files from before the raise, which waited for expired holders although the current `target` was out of reach.

**Fix.** A raise records its first generation too, so a volume has the highest target of its live files. A volume below `floor` with an expired holder has the current target. The simulation is unchanged.

**Tests.** `TestRaisedTargetAppliesToLaterUploadInEarlierVolume`, `TestEarlierFileWaitsForNoExpiredHolderAfterTargetIsRaised`.

**Cost.** A field in `TargetPeriod`, at catalog version 5. After a raise, an earlier file below `floor` is copied after three days of a holder's absence instead of about five.
