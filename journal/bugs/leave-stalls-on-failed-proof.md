# `peer leave` stalled on a holder that failed its proof

**Found by** a model tester, who made `fsync` fail on one of exactly `floor` remaining holders.

**Symptom.** The leave waited beside eight idle peers, and read that holder's copy again in each attempt.

**Cause.** A failed verification was not recorded. The copies on record sufficed, so the release chose the verification again, and never a new copy.

**Fix.** After three failed verifications in a row, of any cause, the release leaves the holder out of its counts, and so makes another copy. If no slot or peer exists for that,
it asks the holder again. A proof now also precedes the read-back, which is omitted if the pack is unavailable.

**Tests.** `TestLeavePassesOverHolderThatFailsItsProof`, `TestHolderThatCannotProveIsNotReadBack`, `TestLeaveWaitsForHolderThatFailsItsProofAndCannotBeReplaced`.

**Cost.** One more small call for each verification. A fault of a second or two during a release can cause one more copy, within the limit.
