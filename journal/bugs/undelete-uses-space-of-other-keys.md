# An undelete used the free space that other keys needed

**Found by** a model tester. One directory was moved within a bucket and deleted, and another was moved out of it. `undelete -r --as-of` then refused keys of the second, although the earlier state fitted the quota.

**Cause.** An undelete consumes another key's version [only after the quota has refused it](undelete-consumed-other-key.md). Until then it uses free space, and a key without a consumable version finds none left.

**First fix.** A history record tells whether its successor is in the bucket, and the command restores the other keys first.

**Test.** `TestRecursiveUndeleteRestoresKeysThatNeedSpaceFirst`.

**Cost.** The command lists the history records twice.

**Second fix.** An earlier command had still used the space, and the undo of a move was refused while its destination existed. The restored key now [shares the charge](../shared-charges.md) of the version that has its content, so the order is irrelevant,
and the first fix is removed. The tests are `TestUndeleteKeepsFreeSpaceForKeysThatNeedIt`, `TestMoveIsUndoneInFullBucketWhileItsDestinationExists` and `TestSwapFromBeforeQuotaIsUndoneInFullBucket`.
