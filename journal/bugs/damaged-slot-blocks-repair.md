# A damaged copy on a full peer blocked a repair

**Found by** a model tester of the fix for [passing read errors](read-error-drops-intact-copy.md), which exposed it.

**Symptom.** A file with 11 of 12 slots stayed at two intact reachable copies, beside idle peers.

**Cause.** The policy keeps the last slot in reserve while two copies are reachable and a holder is departed. The eviction of damaged and distrusted copies took that slot for free, so neither acted.

**Fix.** For such a file, the eviction frees a slot besides the reserved one.

**Test.** `TestDamagedCopyGivesItsSlotToRepairBesideReservedSlot`.

**Cost.** A copy that a passing read error marked can be removed one slot earlier, after another copy was read back.
