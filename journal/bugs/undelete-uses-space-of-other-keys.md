# An undelete uses the free space that other keys need (open)

**Found by** a model tester. One directory was moved within a bucket and deleted, and another was moved out of it. `undelete -r --as-of` then refused keys of the second, although the earlier state fitted the quota. Restoring the second directory first works.

**Cause.** An undelete consumes another key's version [only after the quota has refused it](undelete-consumed-other-key.md). Until then it uses free space, and a key without a consumable version finds none left.

**Fix.** None was attempted, for lack of time before the release. The command could restore the keys without a consumable version first.

**Test.** `TestUndeleteKeepsFreeSpaceForKeysThatNeedIt`, expected to fail.
