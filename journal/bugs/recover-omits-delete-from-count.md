# `recover` did not count a delete that a later generation showed

**Found by** a model, when `TestRestoreAndRecoverAfterLossOfEveryCoordinator` failed in 1 of 48 runs on a busy machine.

**Symptom.** `deleted_files` was 1 and not 2, for a file that the lost history had deleted and uploaded again.

**Cause, by the code.** Content returns to its volume if a holder has not yet confirmed its removal. The later copies then replace the tombstones, and `recover` deleted the old record, with its names' references, without counting that.

**Fix.** It counts that delete, and so also waits for the gateways' leases.

**Test.** `TestRecoveryCountsDeleteThatLaterGenerationShows` in `internal/catalog`. The test above then passed 60 runs of 60.
