# The empty slot of a departed holder caused an early eviction

**Found by** a model developer, as the remainder of [a wider bug](bug-full-destinations.md).

**Symptom.** A holder refused its initial copy for days, and left. An expired holder returned, and one of four copies was evicted at a limit of four. The same slots kept a file at the limit from being repaired.

**Cause.** Only a full peer lost its empty slots. One that refused for another cause kept them, and after its departure they could no longer be fenced.

**Fix.** A peer loses the empty slots of the files that it has refused in eight transfers, which take a few minutes. The copies go to other peers.

**What cannot change.** A holder that leaves sooner keeps its slot until it returns or expires. A write may have reached it without an answer, and nobody can ask it. The leader sees the same
with and without that copy, so keeping the returning one would pass the copy limit in one of the two cases. The evicted copy is verified to be redundant.

**Test.** `TestEmptySlotOfDepartedHolderEvictsNoCopy`.

**Cost.** None beyond one inventory and one order.
