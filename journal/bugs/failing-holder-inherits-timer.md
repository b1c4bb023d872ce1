# A failing holder inherited another's ten minutes

**Found by** reading, in a [history check](../history-check-of-leases-and-reads.md), and then shown with mock peers.

**Symptom.** One holder of a file at the copy limit failed for eight minutes, and then a second one began to fail. Two minutes later a repair evicted the second one's copy, which may have been intact. Another copy had been verified, so no file was lost.

**Cause.** The time belonged to the file, and the eviction then chose among all failing holders.

**Fix.** Each peer has its own time, and the eviction may choose only the slots whose time has passed.

**Test.** `TestFailingHolderInheritsNoTimeFromAnother`.
