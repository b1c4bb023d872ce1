# A move hides its bytes from another gateway's quota check

**Open.** A model tester filled a quota of 100,000 bytes to 170,000, with renames at one gateway and copies at another whose link to one coordinator had 64 kbit/s.

**Cause.** A reading takes each shard's usage at another time. If it reads the destination's shard before the move and the source's after it, neither has the object.

**Not yet tried.** Each shard could count the moves that have left it. A reading would then be valid only if those counts are the same in a second pass.

**Test.** The expected failure `TestMoveAtOtherGatewayHidesNoBytesFromQuota`.
