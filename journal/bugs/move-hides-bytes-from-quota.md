# A move hid its bytes from another gateway's quota check

**Found by** a model tester, who filled a quota of 100,000 bytes to 170,000, with renames at one gateway and copies at another whose link to one coordinator had 64 kbit/s.

**Cause.** A reading takes each shard's usage at another time. If it read the destination's shard before the move and the source's after it, neither had the object.

**Fix and cost.** The bytes [stay counted in one shard](../shared-charges.md).

**Tests.** `TestMoveAtOtherGatewayHidesNoBytesFromQuota` and `TestRandomMovesAndUndeletesKeepUsageOfEveryShard`.
