# A proxy's retry deleted a later upload

**Found by** a model tester of the clients. A gateway hung after it had committed rclone's deletes. Another client uploaded those keys again, and nginx then repeated the deletes at the other gateway.

**Cause.** rclone 1.60 and s3cmd send no idempotency key, so the two deliveries were two requests.

**Fix.** The shard records the signature of such a put or delete. A second delivery changes nothing if the key was changed over 1.1 s after the first, by the leader's clock.

**Rejected.** The signature as an idempotency key: a delete, a put and a delete within one second repeat it, and the second delete would be ignored.
Gateways' clocks instead of the leader's: their skew would have the same effect.

**Tests.** `TestSignedRequestThatProxyRepeatsKeepsLaterUpload` and `TestRepeatedSignatureChangesNothingOnlyAfterLaterChange`.

**Cost.** One more record for each such change. A program that sends one signed request twice on purpose must sign it again.

**What remains.** No fix exists for a retry that is signed again, has a bearer token or a presigned URL, or races a write within that second: the gateway gets the bytes of a
new request. Two leaders' clocks are not comparable, so an election between the first delivery and the write also ends the protection. A proxy can [add a key](../docs/http-api.md#retries) itself.
The known issue of `TestHeldRequestWithoutVersionKeepsLaterUpload` has the same cause.
