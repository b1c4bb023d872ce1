# One delete by hash was applied twice

**Found by** a model tester of leader changes. The releases do not have it; the [deadline of a change](late-change.md) introduced it.

**Symptom.** A `DELETE` without an idempotency key committed, and waited for a lease. Another client uploaded the content again. After a change of leader the delete answered 204, and that upload was gone.

**Cause.** The call was repeated at the new leader, which refused the old one's deadline. The gateway took that for "not applied", and deleted the file's current version.

**Fix.** A gateway draws a random key for every request that has none, so the shard applies each of its changes once. That also covers changes of buckets.

**Test.** `TestDeleteAcrossLeaderChangeKeepsLaterUpload` on real processes, and `TestRequestWithoutIdempotencyKeyHasRequestKey`.

**Cost.** Every change leaves a record for one to two hours, as those of our client and of the AWS SDKs did already.
