# A copy that arrived late was evicted below the limit

**Found by** `make check`, seeds 3 and 13: violations of `no-deletion`.

**Symptom.** A holder was paused during an upload, which went on with another. When it resumed, it stored the file, and removed it within 0.3 s. The file kept its three other copies.

**Cause.** By the history and the code, the leader took the holder's slot for unused. Its inventory had waited beside the write, and was answered first.

**Fix.** The leader fences the slot before the inventory: the peer keeps the files that it has, and durably refuses the others under that placement. A late write is thus either in the inventory, which cancels the eviction, or refused.

**Failed attempts.** A second inventory a second after the first left a shorter race. It stays for peers of an earlier release, which ignore the fence. A removal order that the peer can refuse was
rejected: the catalog's eviction is final, so undoing it needs a new command and a fence for the delayed orders.

**Tests.** `TestWriteJustBeforeEvictionOfItsSlotIsKept`, `TestLateWriteToUnusedSlotIsKept`, `TestFenceKeepsCopiesAndRefusesOtherWrites`, `TestWriteBesideFenceIsRefusedOrKept`.

**Cost.** One more order and one more inventory, and a second until the slot is free. If the leader stops between the fence and the eviction, the peer refuses that file until the next leader evicts the slot.
A peer of an earlier release can still lose such a surplus copy (`TestLateWriteAtPeerOfEarlierReleaseIsKept`, an expected failure). Its only order that fences a slot also removes the bytes, and never freeing its slots would block repairs.
