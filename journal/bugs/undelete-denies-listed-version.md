# `undelete` denied a version that `versions` listed

**Found by** a model tester of the clients.

**How it showed.** After two S3 uploads of equal content, `versions` listed one retained version, and `undelete` exited with 3: "no retained version exists".

**Cause.** The selection skips the versions that only repeat the current object, so that they hide no earlier one. It had no result if it skipped all.

**Fix.** It then selects the object, and the undelete answers `unchanged`. That has no cost.

**Test.** `TestUndeleteOfKeyWithOnlyRepeatedVersionsChangesNothing`.
