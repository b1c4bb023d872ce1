# A verification passed the copies of a deleted pack

**Found by** a model tester. `fsck --verify` passed packs that had been deleted under a running peer. The same reads are the evidence for removing another copy.

**Cause.** Proofs checked the pack's path, but reads used its open descriptor until the next probe, up to 30 s later.

**Fix.** A read without a destination has `is_verification`, and the peer then makes the check of a proof. Clients' reads and repairs still use the descriptor, whose bytes are right. A peer of an earlier release ignores the field.

**Test.** `TestVerificationDetectsDeletedPack`.

**Cost.** Two `stat` calls and a read of 64 bytes for each verified part, which also waits for a running commit.
