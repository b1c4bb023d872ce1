# A late attempt of an upload wrote copies of a deleted file

**Found by** the promise checker, as one `delete-visible` in seed 3 of a full `make check`.

**How it showed.** An upload by hash was repeated at a second gateway with the same idempotency key. One attempt succeeded, and a delete answered 204. A gateway served
the file 27 s later, while its shard had no working leader.

**Cause.** The shard's log has, in this order: the intent, the commit, the delete, a second intent outside any batch, and a second commit with the first one's request key.
That commit was refused, but three peers had the second generation until the upload's timeout. No tombstone covered it, so a search of the peers found it.

[An earlier fix](bug-late-change.md) checked the key only before a batched intent. When a batch returns no targets, as for a generation that was deleted meanwhile, the gateway calls
`BeginUpload`, which neither carried nor checked the key. The batch's check also preceded the intent's commit, so a delete could fall between the two.

**Fix.** Every intent carries the key, and the leader checks it again after the generation is chosen. A generation that follows the delete therefore gets no targets. The gateway
begins again, and answers as the first attempt did.

**Tests.** `TestLateAttemptWritesNoCopyAfterBatchWithoutTargets`, `TestLateAttemptOfDeletedUploadGetsNoTargets` and `TestIntentThatCommitsAfterDeleteOfItsUploadGetsNoTargets` each fail without the fix.

**Cost.** Up to four more local reads on the leader for each intent of an upload by hash. No format or message changes.

## What remains: a put by name

A search for the same mistake found it in puts by name. They commit their file before the name's shard recognizes the key, so a late attempt stores deleted content again, and it is served
by hash until the gateway has released that reference. The name does not change. `TestLateAttemptOfPutByNameRevivesNoDeletedFile` showed that in 20 of 20 runs, and is marked as expected to fail.

No fix was built. Two were considered:

- **Ask the name's shard first, and skip the upload.** The other attempt can still succeed, and both deletes follow, between that question and the upload. And if the key's record
  expires before the change is applied, the name gets no file.
- **Check the key in the file's shard, as above.** That shard cannot tell a deleted name from a first attempt that failed after its upload, whose retry must store the file. It would have to record the key, and the gateway
  then ask the name's shard. That could work, but changes the state machine and both shards' part in every put.
