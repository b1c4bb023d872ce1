# A completion and a retry counted twice against the capacity

With 26.3 MB of [capacity](../capacity.md) left, a model tester uploaded two parts of 7 MB, and `CompleteMultipartUpload` got 503. By reading, the tester also found that a scoped credential's retry was refused for the bytes of its own pending upload.

**Cause.** Both checks added the upload's size to stored bytes that already included it.

**Fix.** A completion's intent has `sealed_part_bytes`, and only the excess counts. Earlier servers ignore or omit the field. Equal parts count once, and slices of other objects not at all. Skipping the check was rejected, because one part repeated 10,000 times would pass. For the same reason, a completion is still refused while the files exceed the capacity, as they can during another completion.

A scoped credential must not learn which content is stored, so its check passes only a pending generation that the same access key has begun. The leader knows that for files over 256 KiB, and only within its term. Other retries count twice until the pending upload's timeout.

**Tests.** `TestCompletionIsNotRefusedForBytesOfItsOwnParts` and `TestRetryOfPendingUploadCountsOnce`.
