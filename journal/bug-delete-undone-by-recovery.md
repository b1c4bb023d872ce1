# A delete after a rollback was undone, or killed a later upload

**Found by** the promise checker in runs by a model, and by a property test for the first fix.

**Symptom.** A file was deleted by hash after a restore, while the holders of a forgotten generation were offline. When they returned after the recovery,
gateways served their copies, and `recover` recorded the file again. Conversely, if old disks rolled a shard back during a recovery, a recorded delete
killed an upload that had been acknowledged after it.

**Cause.** The table of such deletes was cleared when a recovery ended, and until then covered every generation of the file.

**Fix.** From its first rollback on, a shard keeps each delete by hash with its term, volume counter and generation base. A later upload goes to a
volume of that term, to one with a higher counter, or above that base, so the record kills only what precedes it. Each rollback skips 2^20 volume
counters, which puts the lost volumes below the bound. Gateways get the bound as a second tombstone.

**Tests.** `hashdelete_test.go` in `internal/catalog`; `TestDeleteCoversGenerationOfLostHistory` in `internal/gateway` and in `internal/e2e/recovery`.

**Costs.** About 60 bytes for each such delete, in the shard and in every gateway. A restore, or a rollback that a gateway proves, still clears the table,
because that lost history need not descend from this state.
