# A forgotten file answered 404 after an upload of its content was aborted

**Found by** the promise checker, in seed 7004 with only rollbacks and kills as faults, during a model's work on rollbacks.

**How it showed.** A file was uploaded after the backup. During the restore a client uploaded it again and gave up. `recover` counted the file in `duplicate_files`, and the recovery ended. 30 s later the
file answered 404, with four intact copies online, until the peers' listings made the leader record another rollback.

**Cause.** A pending upload counted as "the catalog has the content". Nothing remembered the found copies when it was aborted.

**Fix.** `recover` keeps such copies as unconfirmed ones, which are never called absent, and the abort records them as the file. Both need catalog version 3.

**Test.** `TestForgottenFileOutlivesAbortedUploadOfItsContent` in `internal/catalog`. The fix costs one more read for each aborted upload after a rollback.
