# A late attempt of an upload wrote copies of a deleted file

**Found by** the promise checker, as one `delete-visible` in seed 3 of a full `make check`.

**How it showed.** An upload by hash was repeated at a second gateway with the same idempotency key. One attempt succeeded, and a delete answered 204. A gateway served
the file 27 s later, while its shard had no working leader.

**Cause.** The shard's log has, in this order: the intent, the commit, the delete, a second intent outside any batch, and a second commit with the first one's request key.
That commit was refused, but three peers had the second generation until the upload's timeout. No tombstone covered it, so a search of the peers found it.

[An earlier fix](late-change.md) checked the key only before a batched intent. When a batch returns no targets, as for a generation that was deleted meanwhile, the gateway calls
`BeginUpload`, which neither carried nor checked the key. The batch's check also preceded the intent's commit, so a delete could fall between the two.

**Fix.** Every intent carries the key, and the leader checks it again after the generation is chosen. A generation that follows the delete therefore gets no targets. The gateway
begins again, and answers as the first attempt did.

**Tests.** `TestLateAttemptWritesNoCopyAfterBatchWithoutTargets`, `TestLateAttemptOfDeletedUploadGetsNoTargets` and `TestIntentThatCommitsAfterDeleteOfItsUploadGetsNoTargets` each fail without the fix.

**Cost.** Up to four more local reads on the leader for each intent of an upload by hash. No format or message changes.

## A put by name

A search for the same mistake found it in puts by name. They commit their file before the name's shard recognizes the key, so a late attempt stored deleted content again, and it was served
by hash until the gateway had released that reference. The name did not change.

**Fix.** The intent and the commit of a name's or a part's upload carry a key too, and the file's shard refuses them if it has that key and the file is deleted. It cannot tell a deleted name from an attempt that failed
after its upload, so the gateway then asks the name's shard. If that has the request's result, the gateway answers with it. Otherwise it uploads under the hash of the refused key, which every other attempt reaches in the same way.
After 16 such steps it uploads without a key.

**Rejected.** Asking the name's shard before every upload costs a round trip, and the other attempt and both deletes can still fall between that question and the upload.

**Tests.** `TestLateAttemptOfPutByNameRevivesNoDeletedFile` fails without the fix. `TestRetryOfPutWhoseFileWasReleasedStoresIt` covers the retries that must store the file.

**Cost.** Each put by name leaves one more record for one to two hours, and makes the local reads above. A retry takes two more calls for each earlier attempt whose file was released.

**What remains.** A late attempt that finds its file still stored adds a reference, and releases it after the name's shard has answered. A delete in between ends the file only then.
