# A read-back from a replaced pack permitted the removal of a last copy

**Found by** a model tester, as a lead from the code. A simulation confirmed it; it was not repeated on real processes.

**Cause.** A peer reads from open handles, and notices only at a proof that another program has replaced a pack. The proof after a read-back covered the first file. An older pack, as from a backup, has that
file and lacks the later ones, which still counted as verified.

**Fix.** After the proof the leader lists the source's copies, and counts only the files that are still there.

**Test.** `TestReadBackFromReplacedPacksPermitsNoRemovalOfLaterFile`.

**Cost.** One listing of the volume after each read-back of several files.
