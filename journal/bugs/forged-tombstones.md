# Two peers could make `recover` destroy any file

**Found by** a model that read the code. A test with real processes then showed it.

**Symptom.** Two peers that never held a file listed its tombstone. `recover` deleted the file, and its six honest holders removed their copies.

**Cause.** Tombstones are not authenticated, and `recover` obeyed any two. A tombstone of a later, unknown generation had the same effect.

**First fix, replaced.** A rollback stored each volume's slots, and `recover` counted only those peers' tombstones against their copies. That left forgotten files and
backups of earlier releases open, let half of the holders destroy a file, and undid every real delete that most holders had missed.

**Fix.** The order to remove a dead generation carries a MAC of its file ID, volume, generation and last acknowledgement. Peers store it as the tombstone of another file ID, like a
mark, so the pack format is unchanged and released peers keep it. `recover` makes a generation dead only on a valid MAC that no mark outdates, and one suffices. The counting, the stored slots and the marks of deletes are gone.

| Case | Result |
| --- | --- |
| The MAC of an earlier delete is replayed | A later upload has a higher generation, another volume or a higher mark. |
| A deleted file's ID is listed under another file's generation | Only the MAC's own generation is recorded as dead. |
| An eviction, or an order for a file ID that a peer listed | It has no MAC, so a peer cannot obtain one for a file of its choice. |
| An aborted upload, or a delete that was committed but not acknowledged | It has one. The first was never acknowledged, and a client requested the second. |
| Tombstones without a MAC | No copy is removed, and the file is reported. If no copy is known, its record is deleted and its generation becomes unknown, so a copy that returns is recovered. |

The last rule exists for deletes of earlier releases. Without it, each would leave a lost file that has no known hash to delete it by.

**Tests.** `forged_test.go` and `redelete_test.go` in `internal/e2e/recovery`, `TestOnlyValidMACAfterLastAcknowledgementRemovesFile` and `TestForgersRemoveNoOtherGeneration` in `internal/operator`,
and `TestUnauthenticatedTombstonesRemoveNoCopy` in `internal/catalog`.

**Changed tests.** `TestOnlyTombstonesOfInheritedSlotsDeleteFile` tested the counting, and is replaced by the last of those. The honest peers of `TestOnePeerChangesNoClassification` list MACs.

**Cost.** One more tombstone for each deleted or aborted generation and holder: 64 bytes in the pack, 64 in the index copy, and an entry in memory.

**Still open.** A delete that an earlier release ordered is undone, and reported, if a holder missed it (`TestRecoverRepeatsDeleteOfEarlierReleaseThatHolderMissed`). No fix is possible:
the packs are then byte for byte what forging holders would write, and the lost catalog was the only other witness. A backup that is taken after the upgrade has all those deletes.
