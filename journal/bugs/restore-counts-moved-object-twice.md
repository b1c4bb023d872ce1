# After a restore, both names of a move count toward the quota

**Partly fixed.** Found by the model that wrote [shared charges](../shared-charges.md), in its own design.

**How it shows.** An undone or interrupted move leaves two names, which count once. After an accepted loss, each counted by itself. No data is affected, and the bucket cannot exceed its quota by it.

**Cause.** A restore dropped every charge. Each shard is restored alone, possibly to another time, so it cannot tell whether the charge of one of its shares exists in another shard.

**A failed attempt.** A restore kept the charges and shares. The two names then counted once, but an object whose charge was not in its shard's backup counted nothing (`TestRestoreCountsObjectWhoseChargeIsLost`).
A charge whose share no version had also outlasted the purge of its object (`TestRestoreDropsCharges`). The first lets a bucket exceed its quota without a bound.
By the code, `coordinator --trust-disk` has that fault if it loses a charge, because it affects single groups and begins no epoch. That was not run.

**Fix for a backup.** A backup's shards withhold their answers until all have a view, so it has the cause of each of its changes. A version's share is added before it and removed after it, so the backup has the charge of every share.
If all shards come from the backup, the restore now keeps the charges, and the sweep removes the shares of moves that were in progress. It costs one field in the request and one in each shard.

**What remains.** With any shard from a server, or without a history, the charges are still dropped.

**Left to try.** The restore lists each record with a void share in a table, by the ID of its former charge. A sweep merges those tables, creates a charge from the first record of each ID, and gives the others a share of it.
Each step only lowers one shard's count, so no reading would miss bytes. It needs a table, a command and a scan of all names in the restore.

**Tests.** `TestRestoreOfBackupCountsNamesOfUndoneMovesOnce` fails without the fix on real processes, and `TestRestoreCountsBothNamesOfMoveOnce` has the shard's side. `TestMixedLossCountsObjectWhoseChargeIsLost` fails if every restore keeps the charges.
`TestRestoreOfSeveralHistoriesCountsBothNamesOfMoveOnce` is the expected failure.
