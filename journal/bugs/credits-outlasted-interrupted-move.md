# Writes exceeded a quota on credits from before an interrupted move

**Found by** a model tester, before the credits were released.

**How it showed.** A gateway was killed while it renamed an object of 499 kB under a quota of 1 MB, which left both names. Another gateway then accepted 67 sequential writes, up to 1.2 MB.

**Cause.** A move within a bucket skipped the quota altogether, so it neither used nor revoked a credit. Other gateways kept trusting a reading from before it. The undelete of a history record did the same.

**Fix.** Such a write takes the path of any other: it uses its shard's credit, or revokes all credits first. Only the refusal is skipped.

**Test.** `TestInterruptedMoveEndsCreditsOfOtherGateway`.

**Cost.** Under a quota, a move whose object exceeds its shard's credit reads every shard, and needs all of them to be available, like a write of that size.

**Replaced** by [shared charges](../shared-charges.md), with which such a write adds no bytes. The test is now `TestCreditsStayExactAfterInterruptedMove`.
