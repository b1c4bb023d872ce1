# A delete discarded its volume's running repair

**Found by** a model tester, on a cluster with default settings and no fault.

**Symptom.** With a delete every 5 s and a transfer of 15 s, 180 files stayed at two copies, and `peer leave` never ended.

**Cause.** A delete adds the generation to the staged holder's `Unremoved`. `activate` required that every staged file was still
writable, took the difference for the copy limit, and gave up the whole transfer.

**Fix.** `activate` checks only the live files. Between the commit of the activation and the peer's, it sends the removal
orders, so that the deleted files never become copies. A peer of any release drops a staged file that has a tombstone.

**Test.** `TestRepairIsActivatedWhileFilesAreDeleted`.

**Cost.** One more call to the destination, if a file was deleted during the transfer.
