# A leave did not end while the other holders were slow and gave no proofs

**Found by** a review of changed tests, in the shard's simulation. It has not been shown on real processes: the peers of the last two releases give proofs, and earlier ones justify no removal.

**How it showed.** `TestReleaseEndsAfterInterruptedVerification` had been changed to let its holders give proofs. Without them, the leaving holder was not dropped in 100 times the test's timeout. No copy was lost.

**Cause.** Evidence now has the time from before its read and lasts 30 s, and only a proof renews it. If reading a volume back takes longer, holders that refuse proofs never give evidence that is fresh enough.

**Fix.** A peer that refuses the proof of a part proves one byte of each chunk, which makes it verify the same checksums. Dating a read-back by its end, as before, could remove a last copy.

**Tests.** The case `answersProofs=false` of that test has its original assertion again. `TestDamageDuringLongReadBackPermitsNoRemoval` shows that these proofs find damage in a part's last chunk.

**Cost.** 17 requests for each MiB instead of one, for such a peer only.
