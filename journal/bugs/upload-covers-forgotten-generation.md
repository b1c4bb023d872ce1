# A refused upload destroyed every copy of a forgotten file

**Found by** a model tester of rollbacks, with real processes.

**Symptom.** After a backup, a file was deleted and uploaded again. After the restore, `recover` saw only the tombstones, and deleted the first generation. A third upload was
refused, or its name was deleted. When the holders of the second returned, they were ordered to remove it, and `recover` exited with 0.

**Cause.** Content returns to its volume while a holder has yet to remove its last generation, and the order to remove a generation covers all lower ones. Only generations
that were pending or being removed *at* the rollback were kept from returning.

**Fix.** `IsExcludedFromVolume` decides it at the upload, however the generation died: content does not return if its generation precedes the rollback and the volume has unknown ones above it.
The exception is a delete by hash since the rollback, which applies to those too. That also covers a removed copy that a peer lists again. It needs catalog version 3.

| Other way to a removal above an unknown generation | Why it is safe |
| --- | --- |
| An upload of new content | It goes to a volume of the current term. |
| An upload that returns before the rollback is on record | Its abort waits for the history's confirmation. The rollback then makes it unknown, or gives it a hash reference. |
| An eviction, or a merge of duplicates | The content stays live, with a hash reference. |

**Tests.** `TestAbortedUploadDoesNotCoverForgottenGeneration` in `internal/catalog`, and `TestUploadOfFileDeletedByRecoveryWaitsUntilHolderExpires` in `internal/shardleader`.
`TestContentWithoutForgottenGenerationReturnsToItsVolume` guards the availability of other uploads.

**Cost.** Content that `recover` deleted gets 503 for a new upload until its holders have confirmed the removal or expired, except for [`spare` offline ones](offline-holder-refuses-upload-after-recover.md).

**Still open.** If a history is confirmed although it was rolled back, because [no witness answers](removals-before-detection.md), such an upload still returns.
