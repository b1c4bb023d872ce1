# One offline holder blocked the upload of content that `recover` had deleted

**Found by** a model tester of the rollback fixes, with real processes.

**Symptom.** After a restore and `recover`, the upload of a dangling name's content got 503 with 15 of 16 peers online, until the last one returned or expired.

**Cause.** Such content [must not return to its volume](upload-covers-forgotten-generation.md). Another volume did not count the old copies, so any unconfirmed removal refused the upload.

**Fix.** The offline holders become holders of the upload's volume, with slots that are evicted from the start, as when content returns to its own volume. Repair therefore counts them too.
Merely accepting the upload would have let repair exceed the copy limit.

**Tests.** `TestOfflineHoldersKeepSlotsInAnotherVolume` in `internal/catalog`, and `TestUploadOfFileDeletedByRecoverySucceedsWithOfflineHolder` in `internal/shardleader`.
`TestUploadOfFileDeletedByRecoveryWaitsUntilHolderExpires` expected the refusal with one offline holder, and now has two, which exceed its `spare`.

**Cost.** The upload's volume has up to `spare` more holders, without data, for each such file.

**Still open.** The upload is refused while more than `spare` holders, or an online one, have yet to remove the old copy. A returning peer confirms its orders in the two volumes separately,
so a repair at the copy limit could use the slot before the old copy is removed. No test has shown that.
