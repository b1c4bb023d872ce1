# `restore` repeated a readmission without saying so

**Found by** a model tester of that repetition. A peer was expelled again while every gateway was paused, and the coordinators were then lost. `restore` readmitted it.

**Cause.** No surviving machine had the second expulsion, so the state equals one in which the readmission is right. No fix exists for that; only the operator knows.

**Change.** `restore` logs each readmission that it repeats. **Test.** `TestRestoreLogsEndedAndRemainingExpulsions`.
