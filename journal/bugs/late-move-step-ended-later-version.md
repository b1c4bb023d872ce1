# The late last step of a move ended the version of a later delete

**Found by** a model tester. A gateway paused between a move's delete and its last step. A client restored the source by removing its delete marker, purged the destination, and deleted the source. When the gateway continued, the retained version and its content were lost.

**Cause.** `ConsumeVersion` named the version only by its reference, which the removal of a marker keeps.

**Fix.** The step also names the marker of the move's delete, and does nothing if the version lacks it.

**Test.** `TestLateMoveStepKeepsVersionOfLaterDelete`.

**Cost.** One more field in the command, and one more local read in its application.

**What remains.** From reading, not reproduced: if another request replaced or deleted the source before the move's delete, the step has no marker to name, and is unconditional as before. So is the consumption by an undelete in a full bucket. A late `FinishMove` can also apply to a second move of the restored source.
