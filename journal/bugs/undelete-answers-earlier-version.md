# An undelete answers with the ID of an earlier version

Open, and without a test. It is no regression. A model tester repeated an undelete of version V while an S3 request removed V. Where the version below V had equal content, the undelete answered 200 with that version's ID in 113 of 240 rounds. Expected is V, a new ID, or 404. The content is right.

**To reproduce.** Upload A and B to one key, undelete A's version as V, and remove B's version. Then race the undelete of V with its removal.

**Cause, from reading the code.** V is the current object when it is selected, so `newUndeleteWrite` sets no `Restored` version for the catalog to check. Its `checkExisting` then accepts any equivalent object, such as the one that V's removal has made current.

**Smallest fix, not tried.** If the undelete names the current version, require the same `VersionId` in `checkExisting`.
