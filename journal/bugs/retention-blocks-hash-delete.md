# A retention made a file without names impossible to delete

**Found by** a model tester of [the retention](late-witness.md), which caused it.

**How it showed.** After a file's last name was deleted, its delete by hash got 409 for a name that did not exist.

**Cause.** The retention keeps the file by keeping the deleted name's reference, and nothing retried the release before the next sweep.

**Fix.** Before it deletes a file that has references, the gateway looks for it among the shards' released ones, and has those removed despite the retention. Doing that after the refusal failed, because the refusal is final for an idempotency key. A failed release is retried every 10 s.

**Test.** `TestRetentionOutlastsElections` in `internal/e2e/retention`.

**Cost.** A delete by hash makes one more lookup and, if the file has names, one more call to each shard. `holdfast rm --dry-run`, and the name count in the list of copies, still count the retained reference.

**Interrupted uploads.** The same tester found that their delete by hash got 503, because the retention refused the abort. It now passes (`TestDeleteByHashEndsRetainedUpload` in `internal/shardleader`).
A leave from such a volume still waits, and now says why: the upload may have been acknowledged, and nothing repairs a pending generation, so its holders may have the only copies.
