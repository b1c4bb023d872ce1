# A busy destination cost files their third churn group

**Found by** a model tester of placement: repair left 293 to 300 of 400 files at `floor` in two groups, beside an empty peer of the third.

**Cause.** The search for a destination took a peer with four incoming transfers for an absent one, and gave up the missing group.

**Fix.** A volume that is not at risk waits for that peer. **Test.** `TestOnlyRoutineRepairWaitsForBusyPeerOfMissingGroup`. The tester's case leaves no file in two groups.

**Cost.** Such repairs go at the pace of the missing group's peers.
