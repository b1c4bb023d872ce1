# A repair went on for files that were back at `floor`

**Found by** a model tester.

**Symptom.** A holder that lacked one of 200 files returned during a repair. The other 199 got a fourth reachable copy, and each used a spare slot.

**Cause.** A repair's files were fixed at its start, and it was cancelled only when all of them were back at `floor`.

**Fix.** Each assessment of the volume tells the running job which files still lack copies, and later batches omit the others.
Before the activation, the new holder's slots of those files are evicted, which also removes what was staged.

Cancelling and restarting the transfer was rejected: files that reach `floor` one at a time would discard it again and again.

**Test.** `TestRunningRepairOmitsFilesThatAreBackAtFloor`.

**Cost.** A tombstone on the new holder for each omitted file.
