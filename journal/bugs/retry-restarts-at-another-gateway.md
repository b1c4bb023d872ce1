# The retry of a slow upload started again at another gateway

**Partly fixed.** It was left open when gateways began to continue an upload whose client has timed out.

**How it showed.** Three peers need 168 s for a file, and the client gives up after 60 s. The first gateway finishes the writes, but a retry at another one sent every byte again, and timed out too.

**Cause.** Only the first gateway's memory knew of those writes.

**Fix.** The shard's leader remembers which credentials have begun each pending generation, and tells a gateway that its intent is a retry. That gateway asks each target for a proof of every byte, and writes only if that fails.
Another credential is told nothing, so its upload's duration does not reveal the first attempt.

**Tests.** `TestRetryAtAnotherGatewayContinuesUpload` fails without the fix. `TestIntentIsRetryOnlyForItsOwnCredentialAndFile` has the leader's part.

**Cost.** Two fields, and one more round trip for the retry of a file above 256 KiB.

**What remains.** A retry that arrives before the copies are finished writes them again, beside the first gateway (`TestRetriesAtOtherGatewaysContinueUnfinishedCopies`). Two ways were considered and not built:

- Taking over the parts with `ResumeWrite` fails the first writer, which may be a second, live upload of the same content.
- Waiting for the first gateway needs its progress on each target, or a crashed or stuck one would stall every retry.
