# A repeated accepted loss discarded the history that it was told to take

**Found by** a model tester, on real processes.

**Symptom.** A run with `--only-from backup` committed on one of three coordinators. A second run with `--only-from` another coordinator erased that one's history, against its own dry run, and exited with 0.

**Cause.** Every run first completed an interrupted commit, before it looked at its choices.

**Fix.** Only a run with the same choices, or none, completes the commit. Any other chooses among the histories that remain, as its dry run does. It is refused if a group is neither chosen nor
committed, because that group's latest history may be in the prepared replicas alone. That check reads no replica, since the committed groups may already be replacing their old ones. A refusal after a completed commit no longer says that nothing was changed.

**Tests.** `TestChangedChoiceAfterPartialCommitKeepsChosenHistory` and `TestChangedChoiceAfterPartialCommitMustCoverPreparedGroups`.

**Cost.** One more replay of the root group in such a run. A dry run cannot read prepared replicas, so it only warns of the commit that the run would complete.
At first it then named an older source for a group that no coordinator had committed. It now exits with 6 in that case, which the second test checks.
