# A leave does not end while the other holders are slow and give no proofs

**Open. Found by** a review of changed tests, in the shard's simulation. It has not been shown on real processes: the peers of the last two releases give proofs, and earlier ones justify no removal.

**How it showed.** `TestReleaseEndsAfterInterruptedVerification` had been changed to let its holders give proofs. Without them, the leaving holder was not dropped in 100 times the test's timeout. No copy was lost.

**Cause.** Evidence now has the time from before its read and lasts 30 s, and only a proof renews it. If reading a volume back takes longer, holders that refuse proofs never give evidence that is fresh enough.

**Fix.** None was tried. Dating a read-back by its end, as before, could remove a last copy.

**Test.** The case `answersProofs=false` of that test is an expected failure, and requires that the files stay readable.
