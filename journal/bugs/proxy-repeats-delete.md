# A proxy's retry deletes a later upload

**Found by** a model tester of the clients. A gateway hung after it had committed rclone's deletes. Another client uploaded those keys again, and nginx then repeated the deletes at the other gateway.

**Cause.** rclone 1.60 and s3cmd send no idempotency key, so the two deliveries are two requests.

**Failed attempt.** The shard recorded each such request's signature, and ignored a second delivery if the key had changed over 1.1 s after the first. Equal signatures
have the same second, so that delivery seemed concurrent with the change. A second model tester then lost an acknowledged `s3cmd put` without any proxy or fault: two computers with one access key and
clocks 5 s apart sign the same bytes at different times. The fix was undone.

**Why no fix exists.** That second computer's request is byte for byte the proxy's repetition, and must be applied. Refusing both with 503 saves nothing, because the client
then signs again and repeats the delete. A client's own retry is equally indistinguishable from a new request.

**What helps.** A proxy can [add a key](../../docs/http-api.md#retries), which protected every kind of request that the second tester tried.

**Test.** `TestSignedRequestThatProxyRepeatsKeepsLaterUpload` is expected to fail.
