# A repeated upload during a stall of the peers evicted intact copies

**Found by** a model tester. With `--target 5 --spare 2`, it paused all peers, uploaded 20 files again, and resumed the holders after 2 s and the others 4 s later.
Every upload got 200, but up to eight files lost one or two intact copies, and up to five stayed below `target`.

**Cause.** A gateway reports a stalled target as failed for the rest of the upload. Its replacements took the free slots and stalled too, so their empty slots could not be evicted.
The leader read the resumed holders' copies back, and `canReplaceCopy` permitted their eviction because readable copies in three groups remained. Those copies could have confirmed the upload.

**Fix.** While working holders have readable copies in three groups, an upload evicts a copy only if the file has an excess, or if read-only holders that failed to store its mark leave fewer than three groups.

**Tests.** `TestUploadEvictsNoCopyWhileVerifiedCopiesSpanThreeGroups`; `TestUploadEvictsCopyIfVerifiedHoldersCannotStoreMarks` covers the second exception.

**Cost.** At the copy limit, such an upload gets 503 unless its stalled targets finish; its retry starts without failed holders.
A gateway that cannot reach holders which another gateway reads gets 503 until it reaches them.

**Unchanged.** At the limit, with fewer than three working groups, an upload may still evict an intact copy whose group has another working holder.
