# A resumed takedown deleted uploads that followed its lift

**Found by** a model tester of [the previous fix](inherited-takedown.md), on real processes.

**Symptom.** The upgrade of a cluster that once had a mixed loss resumed takedowns whose lifts were lost, and deleted files and names uploaded since. Also, a takedown that one restore had renumbered overrode its lift in a second restore, and deleted 11 of 20 later uploads.

**Cause.** `restartTakedown` took an inherited generation for the one that the takedown covers. But an upload of known content reuses that generation, `recover` adds later ones to the set, and the shard's history can be from after the lift.

**Fix.** A takedown that no client has requested since the loss deletes no committed file. If the file's shard has the file, the takedown ends as lifted there, before any other shard gets it, so none removes a name.
A client's request that such a lift overtakes starts the takedown again.

**Cost.** Content whose takedown its own shard has lost is served again until the operator repeats the takedown. It is listed as lifted. [A later fix](takedown-lifted-by-nobody.md) replaced that lift with a block.

**Tests.** `TestTakedownResumedByUpgradeKeepsRecordedFile`, `TestRenumberedTakedownKeepsUploadAfterLift`, `TestTakedownRequestThatResumptionOvertakesDeletesFile` and `TestInheritedTakedownKeepsUploadOfInheritedGeneration`, which fail without the fix.
The tests that expected the delete of a recorded file now expect the lift, or use an unrecorded file.
