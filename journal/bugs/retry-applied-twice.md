# A retry applied twice, or was refused although its change was applied

**Found by** two model testers, of the clients and of histories.

**Symptoms.** A takedown of blocked content answered 200. After a lift and an upload, its second attempt destroyed that upload. A lift, an undelete and a bulk move with nothing to do also applied later.
After a lost response, `mv` advised `--overwrite` for a finished move, `undelete` reported an exceeded quota, and the Go client returned `ErrModified` for a stored file.

**Causes.** Those successes returned before any commit, so no shard had their key. A takedown kept only its latest two keys. The gateway refused for the present state before any shard had looked the key up.

**Fix.** Every success commits its key, and takedowns use the shard's log of requests. A gateway looks the key up before it returns any refusal of a write, a copy, a move, an undelete or a completion, and before it deletes a bucket. That replaces the special
case for quotas. A retry of CreateMultipartUpload returns the first upload. The client returns `ErrUnavailable` once an attempt with an unknown outcome has sent the whole body.

**Rejected.** A lookup before every change adds a round trip to each upload, and the commit looks the key up anyway.

**Tests.** `TestRetryOfRequestWithNothingToDoChangesNothing`, `TestRetryOfAppliedChangeIsNotRefused`, `TestRandomChangesApplyOnceAndCanAllBeUndone` and `TestModificationAfterCompleteAttemptLeavesOutcomeUnknown`.

**Cost.** One more read for a refusal, and one commit for a request with nothing to do. A body that cannot fit its quota is received before its refusal if the key has a version of that size.

**What remains.** The retry of an upload still gets 404 if its bucket was deleted since, because its key covers the body, which the gateway does not receive then. It changes nothing.
