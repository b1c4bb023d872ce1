# The late last step of a move or an undelete ended the version of a later delete

**Found by** a model tester. A gateway paused between a move's delete and its last step. A client restored the source by removing its delete marker, purged the destination, and deleted the source. When the gateway continued, the retained version and its content were lost.

**Cause.** `ConsumeVersion` and `FinishMove` named the version only by its reference, which a restoration through S3 keeps.

**First fix.** The step named the marker of the move's delete. Three steps have no such marker, and tests then showed each loss: that of a move whose source another request changed first, the consumption by an undelete in a full bucket, and a `FinishMove` that arrives after a second move of the restored source.

**Fix.** The shard stamps each restoration with an ID from its sequence. Every late step has the ID up to which it has observed the version, and ends none that was restored later. This replaces the check of the marker.
The time from which the version is current would have needed no field, but two restorations can have the same millisecond.

**Tests.** `TestLateMoveStepKeepsVersionOfLaterDelete`, `TestLateStepOfMoveWithChangedSourceKeepsVersionOfLaterDelete`, `TestLateStepOfUndeleteKeepsVersionOfLaterDelete` and `TestLateFinishMoveLeavesSecondMoveOfRestoredSource`.

**Cost.** 10 bytes in the record of a restored version, and 9 in each command. A repeated attempt does not know which restoration its first one copied. If that move's source was once restored and is also written concurrently, its version stays retained.

Since [shared charges](../shared-charges.md), neither an undelete nor a move with a changed source has such a step. `TestMoveWithChangedSourceEndsNoVersion` and `TestUndeleteEndsNoVersionOfOtherKey` replace their tests.
