# An accepted loss discarded the history that it should save

**Found by** a model tester, on real processes.

**Symptom.** A coordinator that was killed during `restore --accept-loss` lost a whole shard, and the repeated command started that shard empty and exited with 0. After `coordinators add`, the command
failed at every run with "group N already exists", and had by then discarded the last replicas of other shards.

**Cause.** One call discarded each replica and then created its successor, group by group, and on each coordinator independently. It did not remove the tombstone of a group without an open replica.

**Fix.** Two phases. Every coordinator first syncs all its new replicas beside the old ones. Only then does each record a commit, which its next start finishes, and replace all replicas and tombstones. A run that finds
the epoch begun on any server commits it on the others, and then continues from the new histories. A group without a history starts empty only with `--shards`. A coordinator also no longer exits if the commit
closes the root replica while it loads the uptime history.

An atomic swap for each group would have been smaller. It leaves groups of two epochs, from which a repeated run must choose again, and still needs a second phase for the replicas that move away.

**Tests.** `TestCrashAtAnyStepOfRestoreKeepsAllReplicasOrAllSuccessors` crashes at each change of the directory, with and without the unsynced writes. `TestCrashAtEachStepOfAcceptedLossLosesNoName` and
`TestCrashAtEachStepOfRestoreLosesNoName` end the command or kill servers at each step. `TestGroupStartsEmptyOnlyWithShardCount`.

**Cost.** One more round of calls. The command and the coordinators that it reads or replaces must be of this release.
