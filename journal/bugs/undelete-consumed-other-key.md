# Under a quota, an undelete ended the retained version of another key

**Found by** a model tester of [the fix of undeletes](undo-did-not-undo.md). After `mv inbox album`, `rm album` and `undelete --as-of` of `inbox`, `undelete -r` skipped `album`, a plain `undelete` restored an older version, and a purge of `inbox` destroyed the content.

**Cause.** The undelete consumed the other key's version in any bucket with a quota. That key lost its row among the deleted keys, and no history record counted as a latest version.

**Fix.** An undelete consumes another key's version only after the quota has refused it. The history record then keeps the version's position: its key stays listed as deleted, and a plain `undelete` selects it.

**Tests.** `TestUndeleteThatFitsConsumesNoVersionOfOtherKey`, `TestKeyStaysRestorableAfterUndeleteConsumedItsVersion` and `TestPurgeUnlistsKeyWhoseVersionWasConsumed`.

**Cost.** A plain undelete also reads its key's history records. In a full bucket, the undelete of a moved key follows a refused attempt, and both keys then share one reference: a purge of the restored key ends the other's content too, and its undelete says so.

**Second fix.** Both keys now [share one charge](../shared-charges.md), and no undelete ends another key's version. `TestPurgeOfUndoneMoveKeepsVersionOfItsDestination`, `TestDestinationOfUndoneMoveIsRestoredInFullBucket`,
`TestPurgeUnlistsDestinationOfUndoneMove` and `TestUndeleteEndsNoVersionOfOtherKey` replace the tests above.
