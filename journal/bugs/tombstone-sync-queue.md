# Deletes by hash got 202 although every gateway was running

**Found by** `holdfast-lab check`, which reported 15 violations of `delete-visible` on an overloaded machine. A gateway had not confirmed within 1.5 s. No deleted file was served.

**Cause.** A confirmation syncs the gateway's tombstones under one mutex. Each caller that got the mutex synced whatever had arrived meanwhile, even if its own record was already durable,
so concurrent deletes waited for one sync each. With 20 deletes a second and 200 ms added to each `fsync`, 69 of 199 got 202 in the previous release, and 38 before this fix.
The logs of the checker's run fit that cause, but have no times of syncs.

**Fix.** A caller syncs only if a record from before its call is not yet durable. In the same experiment, every delete gets 204.

**Test.** `TestTombstoneSyncSkipsLaterRecords` in `internal/gateway`.

**Limit.** A confirmation can still wait for four syncs, so a disk that needs over about 400 ms for each can cause a 202.
