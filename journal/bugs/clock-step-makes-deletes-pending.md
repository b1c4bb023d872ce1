# A step of a gateway's clock made deletes pending

**Found by** `make check`, and traced by a model tester.

**Symptom.** For 2 s after a gateway's clock stepped forward, deletes by hash answered 202.

**Cause.** A lease's expiry derives from a clock reading that is up to 3 s old. It had the wall time from before the step, so the check against a suspend took each new lease for expired.

**Fix.** Readings are dropped once the wall clock has gained 100 ms on the monotonic one. The next request then asks for a confirmation that follows a new reading. A step and a suspend cannot be told apart, so the old readings cannot be corrected instead.

**Test.** `TestReadingFromBeforeClockStepGivesNoLease` in `internal/cluster/lease`.

**Cost.** One more call after a step.
