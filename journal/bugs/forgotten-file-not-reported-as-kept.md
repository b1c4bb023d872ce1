# `recover` omitted a forgotten file from `kept_files`

**Found by** a model tester, by reading. A test with real processes then showed it.

**Symptom.** A file that the backup lacked had been deleted, and confirmed after a rollback. `recover` rightly recorded it, but the first run did not say that it had tombstones.

**Cause.** Only the catalog reported kept files, and it sees the MACs only of files that it has.

**Fix.** `recover` also reports each file that it records although a valid MAC covers it.

**Test.** `TestRecoverReportsForgottenFileAcknowledgedAfterDeleteAsKept` in `internal/e2e/recovery`.
