# Changes were refused without a conflict

**Found by** model testers of the clients, of earlier leads and of access control.

| Symptom | Cause | Fix | Test in `internal/e2e/namechanges` |
| --- | --- | --- | --- |
| Of 16 concurrent equal puts with `overwrite=false`, 40% got 409. | Each named the reference that it followed, and each replaced that. | The condition compares the description, not the reference. | `TestConcurrentPutsOfOneKeyAllSucceed` |
| A copy without `source_sha256` got 409 when its source was overwritten. | The gateway pinned the hash that it had read first. | It copies the newer version. | `TestCopyFollowsOverwriteOfItsSource` |
| An append-only credential's equal multipart upload got 403 at its completion. | Success without a commit could not end the upload, so it was refused. | An equal write is committed, and ends the upload. | `TestEverySuccessCommitsTheReferenceOfItsName` |
| `put --overwrite` of a directory got a conflict for a key that changed after the listing. | It wrote a key that had been equal without the option, to keep its metadata. | It repeats that file with the option. | `TestOverwriteReplacesKeyThatChangedAfterItsListing` |

The fixes have no cost of their own.
