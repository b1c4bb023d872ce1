# Full peers were chosen again and again, and their empty slots blocked repair

**Found by** two model testers, with small quotas.

**Symptoms.** A repair sent a file to the same full peer for ever. Uploads stayed at 3 or 4 of 8 copies. Eight empty slots kept a file at two
copies, and later caused the eviction of a real copy.

**Cause.** The leader did not learn why a transfer failed, remembered failures only for existing holders, and never freed an empty slot below the limit.

**Fix.** The gateway reports `is_destination_full`. Repair, completion and release share `finishTransfer`, which excludes a full or repeatedly failing
peer for that volume, long enough for the others to get their turns. An online holder loses an empty slot if it refused the file, if the file has
`target` copies without it, or if it does not accept and a repair needs the slot. With `EvictCopies.keeps_owed` the initial copy stays owed, and goes to any peer.

The random simulation with a progress check (`TestRandomFaultsEndWithEveryReadableFileAtFloor`) then failed 1 of 2,000 seeds: a damaged copy on a holder that took no writes
kept the last slot of a file below `floor`. Such a copy is now evicted like a distrusted peer's (`TestDamagedCopyOnFullHolderGivesItsSlotToRepair`).

Freeing every empty slot at once was rejected: its tombstone would remove a copy whose pack was only away for a while.

**Tests.** `TestRepairAndReleasePassOverRefusingDestinations`, `TestCopiesOwedToFullHoldersGoToOtherPeers`, `TestUnusedSlotsAreFreedBeforeTheirHoldersDepart`,
`TestEmptySlotOfFullHolderDoesNotBlockRepair`.

**Cost.** Slots are freed only at catalog version 3. A full peer that is the only candidate is tried again after 30 s, doubling to about an hour, or when its quota changes.
