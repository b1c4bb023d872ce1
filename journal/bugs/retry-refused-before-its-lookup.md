# The retry of a successful attach got 404

**Found by** a model tester. An `attach` with an idempotency key got 200, its content was deleted, and the same request then got 404. Nothing was changed, but a client that had lost the first response took the write for not applied.

**Cause.** The gateway refused the request for its absent file, before it had looked up its request key. A search for other such refusals found two: that of a part copy whose source has gone,
and the quota's refusal before a body, unless the key still had a version of that size.

**Fix.** An attach and a part copy look up their key after any refusal. An upload's key needs its body. So the quota refuses a request with an idempotency key early only if the shard has no recent change of that object or part.

**Tests.** `TestRetryOfAttachmentSucceedsAfterItsContentWasPurged`, `TestRetryOfPartCopySucceedsAfterItsSourceWasDeleted` and `TestRetryOfUploadSucceedsAfterOtherKeyTookItsSpace` fail without the fix.

**Cost.** An upload that does not fit is refused only after its body if its key was changed in the last one to two hours. A part still gets `NoSuchUpload` once its upload has ended.
