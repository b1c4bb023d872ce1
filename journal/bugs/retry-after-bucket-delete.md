# The retry of an upload got 404 after its bucket was deleted

**Found by** a model tester.

**Cause.** The gateway refused the name before the body, but an upload's request key needs the body's hash. A retried copy or move met the same check.

**Fix.** If the bucket once existed and the client sent an idempotency key, the body is received, and the key is looked up before the refusal. The content is not sent to the peers.

**Test.** `TestRetryOfUploadSucceedsAfterItsBucketWasDeleted`.

**Cost.** A new upload with such a key to a deleted bucket is refused only after its body. A mistyped bucket is still refused before it.
