# A rollback forgot the slots of unfinished generations

**Found by** the promise checker in a run by a model: four copies at a limit of three.

**Cause.** A rollback deleted the file record of each generation that was pending or not yet removed. A new upload went to another volume, which did not count the old copies.

**Fix.** The record keeps its volume and generation, and an upload is refused while an unexpired holder has a slot. The slot ends with the confirmed removal,
the holder's expiry or, for a pending generation, its inventory. Returning the content to its volume was rejected: an abort there would remove what the lost history acknowledged.

**Test.** `TestRestoreKeepsSlotsOfUnfinishedGenerations` in `internal/catalog`.

**Cost.** After a rollback, such content gets 503 until its holders are back or expired.
