# An undelete used the free space that other keys needed (partly open)

**Found by** a model tester. One directory was moved within a bucket and deleted, and another was moved out of it. `undelete -r --as-of` then refused keys of the second, although the earlier state fitted the quota.

**Cause.** An undelete consumes another key's version [only after the quota has refused it](undelete-consumed-other-key.md). Until then it uses free space, and a key without a consumable version finds none left.

**Fix.** A history record tells whether its successor is in the bucket, and the command restores the other keys first.

**Test.** `TestRecursiveUndeleteRestoresKeysThatNeedSpaceFirst`.

**Cost.** The command lists the history records twice.

**What remains.** An earlier command has still used the space (`TestUndeleteKeepsFreeSpaceForKeysThatNeedIt`, expected to fail), and an object that was first moved within the bucket and then out of it is restored late.
A refused undelete could consume the versions that earlier ones left. That was designed but not built: it scans the bucket's history, and makes a later purge of one key end the content of another that the request never named.

An undo of a move whose destination still exists has no fix within the promises (`TestMoveIsUndoneInFullBucketWhileItsDestinationExists`). With both names the bucket exceeds its quota, which counts each name, and `undelete` never removes a name.
