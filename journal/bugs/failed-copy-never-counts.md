# A copy that failed one read never counted again

**Found by** two model testers: after one wrong byte that was then right again, and after a drive was unplugged during a read.

**Symptom.** The file was readable and its copy intact, but the catalog listed no copy, and nothing was repaired.

**Cause.** Only a new write cleared `Holder.Corrupt`, so that a lying peer's inventory could not restore a bad copy.

**Fix.** When an inventory lists such a copy, the leader reads it back, and `CopyUpdate.verified` (catalog version 3) clears the mark. The peer's word
still counts for nothing. After a failed attempt the next waits for a new connection, a new inventory version or the periodic inventory, because
a failed read itself causes an inventory. A copy that stays unreadable leaves the peer's inventory, and is recorded as damaged.

**Tests.** `TestCopyThatFailedOneReadCountsAgainAfterVerification`, `TestListedCopyThatKeepsFailingNeitherCountsNorIsReadRepeatedly`.

**Cost.** One read-back of each such copy, and at each inventory one call for each volume in which the peer lacks a file of which it has a slot.
