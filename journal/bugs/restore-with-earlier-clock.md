# A disk from before a restore could overwrite the restored catalog

**Found by** a model tester who read the restore's code.

**How it showed.** The operator's clock went back between two restores. One coordinator then started on its disk from the first, won the elections, and replaced the others' state.

**Cause.** A restored group's first Raft term and index came from that clock alone, and Raft takes the higher term for the more recent state.

**Fix.** Two rules, because the first needs a source that knows the replaced epoch.

- The term comes from the epoch's time, which `restore` puts an hour past that of the backup or any gateway if the clock is behind it. A snapshot then replaces the old disk as usual.
- A replica's survey answer names its epoch. A log that is ahead of another epoch's counts only once its replica has recovered, which needs more answers of its own epoch than of those behind it. A lone old disk never recovers, so it sends no Raft message.

**Rejected.** Refusing every message between epochs: with a correct clock, an old disk would no longer be replaced by itself.

**Tests.** `TestRestoreWithEarlierClockRaisesRaftTerm` in `internal/e2e/rollback`, and `TestDiskOfReplacedEpochOverwritesNothing` in `internal/consensus`.

**Cost.** If all three coordinators restart and two have disks from before a restore, the groups wait until the operator empties those. That state cannot be told from one old disk and a clock that went back.
The same holds for one old disk whose term is higher.
