# `recover` had intact copies removed

**Found by** a model tester, with real processes. It was a regression from the [transfer of slots](second-restore-forgets-slots.md).

**Symptom.** A file was deleted and uploaded again after a backup. `recover` ran while four of its eight holders were offline. They removed their copies when they returned.

**Cause.** `recover` gives the offline holders of the deleted generation a slot of the found one, and made that slot evicted from the start, as an upload does. An upload knows that
an offline peer lacks the new generation. `recover` cannot know that.

**Fix.** The slot is an ordinary empty one. It counts toward the limit in the same way, and the holder's inventory then either records a copy or leaves the slot to be freed.
A holder that has only empty slots gets none of the volume's other recovered files until it lists them.

**Test.** `TestRecoveryTransfersSlotsOfOfflineHolders` in `internal/catalog`. `TestCopyLimitOutlastsSecondRestore` still checks the limit.

**Cost.** An offline holder whose recorded copies in a volume were all lost is not counted for that volume's forgotten files until it returns.
