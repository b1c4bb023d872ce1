# `fsck --verify` never ended without a quorum

**Found by** a model tester of the operator's tools.

**Cause.** A verification has no timeout, and that covered its wait for a leader.

**Fix.** Every 5 s it asks for the shard's status, within `--timeout`, and ends with exit code 4 if that fails.

**Test.** `TestVerificationEndsWithoutQuorum`. **Cost.** That call.
