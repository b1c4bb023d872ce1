# One copy settled two owed copies

**Found by** a model tester, who restarted the only gateway during uploads while 5 of 14 peers were full.

**Symptom.** About 3% of the files kept 6 or 7 of 8 copies.

**Cause.** The copy [owed](restart-leaves-uploads-below-target.md) to a full peer went to another holder that was owed the file too, and both debts ended.

**Fix.** Such a copy settles only its destination's debt. The full peer's is redirected again.

**Test.** `TestCopyOwedToFullPeerSettlesNoOtherDebt`.

**Cost.** None beyond the missing copies.
