# Deleted files stayed in large packs

**Found by** a model tester. 90 s after a takedown, every holder had the whole ciphertext of a file of 3,000 bytes.

**Cause.** Holes cover only whole blocks, and only on Linux, and a large pack is compacted only for much garbage.

**Fix.** The peer overwrites what a hole leaves with zeros, and compacts if that fails. Compacting for any garbage was rejected: it rewrites a whole pack for each delete. A drive or file system that writes elsewhere can keep the old sectors, as for any deleted file.

**Test.** `TestRemovalErasesBytesInLargePack` and `TestFailedErasureSchedulesCompaction`.

**Cost.** On Linux, two reads and writes of under 4 KiB for each removed range. Elsewhere, a read and a write of the range. A start reads the garbage again: without holes, up to 1/16 of a pack.
