# Requests destroyed what they were not allowed to change

**Found by** three model testers, of the clients, of earlier leads and of access control.

| Symptom | Cause | Fix | Test in `internal/e2e/namechanges` |
| --- | --- | --- | --- |
| `cp` and `mv` without `--overwrite` erased the metadata of a destination with equal content. | Only uploads kept an equal object's description. | Uploads and copies share one function, which keeps it. | `TestCopyOntoEqualContentKeepsItsMetadata` |
| A DeleteBucket that got 409 had aborted every multipart upload. | The gateway aborted them before the bucket was closed to new objects. | A shard keeps the uploads during the deletion, and aborts them when it learns that the bucket was deleted or created again. | `TestOnlySuccessfulBucketDeletionAbortsUploads` |
| An append-only credential replaced a part of another credential's move, which then stored a short object and deleted the source. | Only objects were checked. | The rule for objects applies to parts: absent or equal. | `TestAppendOnlyCredentialReplacesNoPart` |

**Cost.** A put that may not replace anything reads its key first. An append-only client cannot correct a part of its own upload; it must abort and start again.
