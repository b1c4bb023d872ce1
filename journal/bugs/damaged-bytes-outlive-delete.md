# Damaged bytes outlived their file's delete

**Found by** a model, while it fixed the removal of last copies.

**Cause.** A delete orders removals only from holders that have a slot, and an earlier release freed the slots of damaged copies at a rejoin. Inventories, which find all other dead bytes, listed only intact copies.

**Fix.** An inventory also lists damaged copies, and the leader has those of dead generations removed. Damaged bytes of live files stay.

**Tests.** `TestDamagedBytesWithoutSlotEndWithTheirFile` and `TestDamagedCopyIsListedOnlyAsSuch`.

**Cost.** Such bytes stay until the peer's next inventory, about an hour, and the peer must be upgraded.
