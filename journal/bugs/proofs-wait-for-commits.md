# Each proof of a new copy waited for a commit of its own

**Found by** a model tester of [the proofs of new copies](false-confirmation.md), with real processes.

**Symptom.** With syncs of 100 ms on the peers and 167 small uploads a second, the median upload took 1.3 s, not 0.15 s.

**Cause.** A proof held the pack's activation lock while it waited for the running commit, so a pack answered about one proof for each commit.

**Fix.** A proof takes that lock only after it has found the pack replaced.

**Test.** `TestProofOfUnchangedPackTakesNoExclusiveLock`.
