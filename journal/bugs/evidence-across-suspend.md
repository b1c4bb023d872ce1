# The evidence for a removal outlived a coordinator's suspend

**Found by** a model tester. It was found by reading.

**Cause.** Its age came from the monotonic clock, which stops while the host is suspended. The peer's fencing token does not help, because the guard fetches it after the evidence.

**Fix.** `syncutil.GetAge` takes the longer of the monotonic and the wall-clock age, for observations, releases and passes of proofs.

**Test.** `TestObservationExpiresDuringSuspend`.

**Cost.** A forward step of the clock repeats the verifications in progress.
