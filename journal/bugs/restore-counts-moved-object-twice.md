# After a restore, both names of a move count toward the quota

**Open.** Found by the model that wrote [shared charges](../shared-charges.md), in its own design.

**How it shows.** An undone or interrupted move leaves two names, which count once. After `restore`, with or without `--accept-loss`, each counts by itself. No data is affected, and the bucket cannot exceed its quota by it.

**Cause.** A restore drops every charge. Each shard is restored alone, possibly to another time, so it cannot tell whether the charge of one of its shares exists in another shard.

**A failed attempt.** A restore kept the charges and shares. The two names then counted once, but an object whose charge was not in its shard's backup counted nothing (`TestRestoreCountsObjectWhoseChargeIsLost`).
A charge whose share no version had also outlasted the purge of its object (`TestRestoreDropsCharges`). The first lets a bucket exceed its quota without a bound.
By the code, `coordinator --trust-disk` has that fault if it loses a charge, because it affects single groups and begins no epoch. That was not run.

**Left to try.** The restore lists each record with a void share in a table, by the ID of its former charge. A sweep merges those tables, creates a charge from the first record of each ID, and gives the others a share of it.
Each step only lowers one shard's count, so no reading would miss bytes. It needs a table, a command and a scan of all names in the restore.

**Test.** `TestRestoreCountsBothNamesOfMoveOnce` is the expected failure.
