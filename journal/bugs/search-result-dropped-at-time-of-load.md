# The result of a search was dropped if it had the time of a load

**Found by** CI: `TestStaleLocationDoesNotHideHolder/cache_alone` counted two searches for three reads, in 20 of 6,000 runs on busy cores. The reads were right.

**Cause.** A load of the tombstones ends the results of earlier searches, and the order of the two was taken from the clock. Equal times counted as "earlier". On the test's fake clock,
the first load sometimes ended before the first read began to wait for it, so the load and the search had one time. A coarse real clock can do the same.

**Fix.** A shard counts its loads, and a result records that count.

**Test.** `TestResultOfSearchIsCachedUntilTheNextLoad`. The first test then passed 6,000 times on the same cores.

**Cost.** None.
