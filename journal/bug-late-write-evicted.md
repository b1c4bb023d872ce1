# A copy that arrived late was evicted below the limit

**Found by** `make check`, seed 3: three violations of `no-deletion`.

**Symptom.** A holder was paused during an upload, which went on with another. When it resumed, it stored the file, and removed it within 0.3 s. The file kept its three other copies.

**Cause.** By the history and the code, the leader took the holder's slot for unused. Its inventory had waited beside the write, and was answered first.

**Fix.** Unless a repair waits for the slot, the leader takes a second inventory a second after the first.

**What remains.** A write that ends between the last inventory and the eviction's order is still removed, after another copy was verified. Closing that needs a peer that refuses the order, as it does a drop
(`TestWriteJustBeforeEvictionOfItsSlotIsKept`).

**Test.** `TestLateWriteToUnusedSlotIsKept`.

**Cost.** One more inventory of the volume, and a second until the slot is free.
