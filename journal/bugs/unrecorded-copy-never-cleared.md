# `fsck` asked for `recover` for ever

**Found by** a model tester of the operator's tools.

**Symptom.** A lost history had uploaded and deleted a file twice. One peer still had the first generation. `recover` exited with 0 and left it.

**Cause.** Later tombstones covered the copy, but one peer cannot make the catalog record a generation, so the claim was dropped.

**Fix.** `recover` orders that peer to remove the copy, without a record, and the leader takes a new inventory of the peers with unrecorded copies.

**Test.** `TestRecoverRemovesSoleCopyOfSupersededGeneration` in `internal/e2e/recovery`.
