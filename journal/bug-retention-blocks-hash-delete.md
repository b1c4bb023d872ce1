# A retention made a file without names impossible to delete

**Found by** a model tester of [the retention](bug-late-witness.md), which caused it.

**How it showed.** After a file's last name was deleted, its delete by hash got 409 for a name that did not exist.

**Cause.** The retention keeps the file by keeping the deleted name's reference, and nothing retried the release before the next sweep.

**Fix.** On that refusal, the gateway looks for the file among the shards' released references, has those removed despite the retention, and deletes again. A failed release is retried every 10 s.

**Test.** `TestRetentionOutlastsElections` in `internal/e2e/retention`.

**Cost.** A delete by hash that gets 409 makes one more call to each shard. `holdfast rm --dry-run`, and the name count in the list of copies, still count the retained reference.
