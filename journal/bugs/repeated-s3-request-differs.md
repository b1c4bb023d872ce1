# Repetitions of three S3 requests got another answer than their first attempt

**Found by** a model tester, who compared a cluster under faults with one without. A run of 31,550 attempts did not show them again, so the cases come from the code. All but the third were then shown on real processes.

| Request | Repetition | Cause | Fix |
| --- | --- | --- | --- |
| `DeleteObjects`, whose bucket was then deleted | 404 | The bucket was checked before the keys' records. | A request with an idempotency key asks the shards, and gets 404 unless a delete has succeeded or is unknown. |
| `DeleteBucket` that got 404 | 204 | The record had no result. | The record says that the bucket was absent. This needs catalog version 5. |
| `DeleteBucket` that overlaps a successful attempt, a new bucket and an upload | 409 | The record was read only before the refusal. | It is read again after a refusal. |
| `CompleteMultipartUpload` that is slow | 200 without `x-amz-version-id` | The response started while no ID was expected. | It always starts with an ID, which is the object's once that has been read. A wrong ID ends with `ServiceUnavailable` in the body. |

**Tests.** `TestRepeatedS3DeletesGetFirstResultWithoutBucket`, `TestOverlappingAttemptOfBucketDeleteIsNotRefused`, `TestSlowRepeatedCompletionHasVersionIDOrFails`.

**Cost.** `DeleteObjects` for a missing bucket sends a command for each key, and a refused bucket delete takes one more read. A repeated completion that waits seconds for the catalog must be repeated once more.
