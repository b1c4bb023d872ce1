# One sweep with a clock that was ahead aborted uploads and blocked names

**Found by** a model tester of histories. One of the design found the unconditional abort.

**Symptom.** A gateway and a coordinator were 40 days ahead for 75 s. Fresh multipart uploads were aborted, the change feed was trimmed, and every upload by name got 503, also after restarts.

**Cause.** The sweep took its cutoffs from the wall clock, and the shard stored one of them for good. That one also ended the period of the idempotency keys.

**Fix.** A shard records the wall clock's offset from its retention clock, which counts elapsed time. For each age it uses the lowest offset within that age, so an error must last as long as what it would end.
The keys' period follows the retention clock alone. A stored abort time in the future is lowered by the next sweep or refused change; aborted references have records of their own, so they stay refused.
The sweep aborts an upload on condition that it is still idle.

**Rejected.** Limiting a cutoff's advance to the elapsed time leaves it behind for good after an outage, and letting it catch up lets a wrong clock in at the same rate.

**Tests.** `TestCutoffsIgnoreShortClockErrorsAndFollowRealTime`, `TestClockAheadKeepsFeedAndRequestKeys`, `TestFutureAbortTimeIsCorrectedButAbortsStay` and `TestSweepKeepsUploadThatGetsPartAfterItsScan`.

**Cost.** One more commit for each sweep. After the upgrade, an outage or a clock that was behind, leaked files stay for up to an hour longer, idle uploads for 7 days and the feed's entries for 30. Each leaked reference leaves a row of about 30 bytes.
