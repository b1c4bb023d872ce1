# An excess outlasts 5 s on a coordinator that is short of CPU time

**Found by** a model tester. **Fixed for a holder whose copies are all surplus.**

**How it shows.** A coordinator runs for 1 ms in each 0.7 s. Two expired holders return, and their files are over the copy limit for 12 to 20 s.

**Cause.** An eviction is a chain of calls and commits, each of which waits for the coordinator's next turn.

**Attempt.** The check after a read-back now takes one call instead of three. The excess on real processes then lasted 15 s, in one run, and 7.3 s in a simulation with 0.7 s for each step.
A safe eviction needs the return's commit, a read-back, a proof, the eviction's commit, a fencing token and the request, in that order. On real processes each commit takes several turns, and 5 s have only seven.
Omitting a step would remove a copy without evidence or without a record, so the limit yields.

**Test.** `TestExcessEndsWithinFiveSecondsOnStarvedCoordinator` was expected to fail.

**Later.** A gateway now [drops a surplus holder after one call](../return-of-expired-holders.md), and the test passes. Its peers answer proofs, as real ones do, and its calls to gateways are slow too.
