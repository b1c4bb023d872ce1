# The race detector aborted the tests of the leases

**Found by** CI. The test process ended with `ThreadSanitizer: CHECK failed`, which is an internal assertion and no report of a race. It did so in 41 of 196 runs on 32 cores, in `TestFrequentDeletesShareCalls`.
Skipping that test left 2 aborts in 191 runs, in another one. The first answer was to run the package's race builds on one processor, without a trace.

**Cause.** Go 1.26 runs all timers of a `synctest` bubble in [one race detector context](../race-failures.md), without a lock. The bubble's root runs most of them, one at a time.
But a timer that is due when it is created runs at once, on its creator's thread (`modify` in `runtime/time.go`). The test's mock network called `syncutil.Sleep` with a duration of 0 before each call, from 32 gateways at the same instant.

**Fix.** `Sleep` creates no timer for a duration that is not positive. On eight threads, that change alone took the aborts from 19 of 60 runs to 0 of 200.
The fault is in Go's runtime, and any other timer that is already due can trigger it. So race builds still use one thread, now through `singlethread`, like the other simulations.

## Deletes shared too few calls

One processor also showed a bug in the product: 1,000 deletes caused 16,096 lease calls, against the test's bound of 4,000. With more, 5 of 159 runs made 4,010 to 4,476. The bound became an expected failure.

**Cause.** A coordinator held each call for 0.5 ms times the number of calls that were waiting at its arrival. That omits every gateway whose answer or next call is in transit, and under frequent deletes that is most of them.
Short holds then keep few calls waiting, which keeps the holds short. Where that feedback settled depended on the scheduler.

**Fix.** The hold counts the gateways that called in this round or the last. The test now makes 1,952 calls in each of 30 runs on 1, 2 and 8 processors, and its bound fails it again.

**Cost.** Back-to-back deletes always wait the full spacing, which is 3.5 ms with eight gateways and nothing with up to four. A gateway that has stopped counts for up to two seconds.
