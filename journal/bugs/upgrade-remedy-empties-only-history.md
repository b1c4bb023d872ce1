# The manual's remedy for a halted second upgrade destroyed acknowledged changes

**Found by** a model tester, on real processes.

**Symptom.** After an upgrade, the coordinators went back to their earlier disks and release, and acknowledged uploads. The second upgrade halted. The manual said to empty the coordinators and to restore, "which loses nothing".
Those uploads then got 404 by name and by hash, and `recover` found nothing to recover.

**Cause.** The halt means that two histories have diverged, and the remedy deleted one. Since no loss was on record, `recover` returned at once.

**Fix.** The remedy keeps the directories and accepts a loss, which exits with 6 until the operator chooses a history. The choice of a server takes the most complete continuation of its history, because
an operator cannot tell which coordinator lags. `recover` also runs without a recorded loss, once three peers list unrecorded copies in one shard.

Running it for any one peer was rejected: without a recorded loss no delete by hash is on record, so one peer could bring back a deleted file under a false generation.

**Tests.** `TestChosenServerYieldsToItsContinuation`, `TestRecoverFindsFilesOfUnacceptedLoss`.

**Cost.** The remedy suspends the credentials and closes the public buckets, even if the earlier release acknowledged nothing.
