# A delete after a rollback was undone, or killed a later upload

**Found by** the promise checker in runs by a model, and by a property test for the first fix.

**Symptom.** A file was deleted by hash after a restore, while the holders of a forgotten generation were offline. When they returned after the recovery,
gateways served their copies, and `recover` recorded the file again. Conversely, if old disks rolled a shard back during a recovery, a recorded delete
killed an upload that had been acknowledged after it.

**Cause.** The table of such deletes was cleared when a recovery ended, and until then covered every generation of the file.

**Fix.** From its first rollback on, a shard keeps each delete by hash with its generation base, and issues generations above the base in new volumes too.
The base grows with time, so the record kills only what precedes it. Gateways get it as a second tombstone.

The first version ordered new volumes by their counters, of which each rollback skipped 2^20. A second model tester found that two restores of one backup
reuse the counters: a deleted file returned, and a gateway's old bound hid a later upload. The counter has too few bits to follow time.

**Tests.** `hashdelete_test.go` in `internal/catalog`; `TestDeleteCoversGenerationOfLostHistory` in `internal/gateway` and in `internal/e2e/recovery`.

**Costs.** About 60 bytes for each such delete, in the shard and in every gateway. Files that are uploaded after a rollback have generations too large
for the leader's index in memory, so their lookups read its database; that was not measured. A restore, or a rollback that a gateway proves, still clears the table,
because that lost history need not descend from this state.
