# A repeated upload was refused beside an unreadable copy

**Found by** a model tester.

**How it showed.** A file was at the copy limit, and one holder's pack failed with EIO. Uploading it again got 503. The simulation's oracle had been loosened to accept that.

**Cause.** An upload evicted no failing copy. With that changed, the peer still could not confirm the eviction, because a tombstone goes into the failing pack.

**Fix.** An upload evicts a copy that fails its read-back, if intact ones in two groups remain. A peer that cannot commit tombstones in place writes them by a compaction. The oracle is as it was before the loosening.
Beside a single readable copy an upload still evicts nothing, because the failure may pass.

**Tests.** `TestUploadReplacesUnreadableCopyAtCopyLimit` and `TestUploadEvictsOnlyUnreadableCopyBesideEmptySlot`, which replace tests of the refusal, and `TestRemovalRewritesPackWithUnreadableHeader`.

**Cost.** If such an upload fails, the file has lost a copy whose error might have passed. Its slot is then free for a repair.

**What remains.** The refusal beside a single readable copy is an expected failure, `TestUploadAtCopyLimitSucceedsBesideSingleReadableCopy`. An eviction there could lose the file, and a write without one would exceed the limit.
