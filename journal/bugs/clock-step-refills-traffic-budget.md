# A clock that was briefly behind refilled a peer's traffic budget

**Found by** a model tester. A computer without a hardware clock got a new daily budget at each boot.

**Cause.** The budget's time followed the clock back, and the correction then counted as elapsed time.

**Fix.** That time advances by the monotonic clock, or to the wall clock if that is later, and never goes back.

**Test.** `TestCorrectionOfClockThatWasBehindRefillsNothing`.

**Cost.** A clock that was ahead refills the budget once. The peer's later time offline then refills nothing until it has made up the difference.
