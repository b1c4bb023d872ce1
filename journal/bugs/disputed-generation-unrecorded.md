# A disputed second upload answered 404

**Found by** a model tester of `recover`. Three holders missed a delete, so one run counted the second upload in `duplicate_files`. The next run found the delete's MAC while that upload's holders were offline.

**Cause.** `recover` dropped a disputed claim without verifying or recording it, and counted its holders as inventoried.

**Fix.** The copies are verified and recorded with `is_disputed`, which keeps merges and uploads from committing them.

**Tests.** `TestDisputedGenerationIsNotAbsentAfterEarlierOneIsDeleted`, `TestUploadCommitsNoDisputedGeneration`.

**Cost.** A run reads a disputed file up to four more times. A holder that does not answer stays awaited.
