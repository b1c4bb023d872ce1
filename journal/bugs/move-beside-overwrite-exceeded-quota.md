# A move beside an overwrite of its source exceeded the quota

**Found by** the model that wrote [shared charges](../shared-charges.md), in its own design.

**How it showed.** A full bucket without retention has one moved object. One client overwrites it while another moves it again. Both succeed, and the bucket has twice its quota.

**Cause.** The overwrite read that its object had the charge's only share, and counted those bytes as freed. A move could add a share between that read and the removal of the old share.

**Fix.** The overwrite locks the charge, in one command that checks for other shares. The lock is in the only share's row, so it ends with that share. A command that meets a lock breaks it at once:
it aborts the lock's owner in the name's shard, and then removes the share unless that is still in use. So either the overwrite starts again and sees the new share, or the charge has ended and the move reads its source again.
No timeout decides, and the lock of a failed or killed overwrite blocks nothing.

A mark on the source's record, which the overwrite would compare, was rejected by argument: an undelete adds its share without knowing which record has the other.

**Tests.** `TestMoveBesideOverwriteOfItsSourceStaysWithinQuota` fails without the fix. `TestLockedChargeGetsNoShareUntilItsLockIsBroken` has late duplicates.

**Cost.** One command and two fields of catalog version 5. The overwrite of a moved object that fits only by replacing it takes one more commit, and a change that breaks its lock up to five more.
An aborted upload may write its copies twice. A bucket above its quota can now shrink by such an overwrite.
The usage still counts both objects between the overwrite's commit and the removal of the share, which precedes its answer.
