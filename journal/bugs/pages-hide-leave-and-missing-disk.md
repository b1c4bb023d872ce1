# The volunteer's page and the dashboard hid a leave and a missing disk

**Found by** a model tester.

**How it showed.** A paused peer that was leaving showed only "Paused". A directory that was taken away showed "Starting". The dashboard expected a volunteer back who had left, and counted its quota as free.

**Cause.** The page showed only the first state that applied. A peer outlives its directory, so the supervisor saw no error. No server recorded a leave.

**Fix.** The page shows both states, and offers to stay. It reports a directory that has no peer. A peer declares its leave in its spec; the dashboard counts no capacity for it, and shows it as `left` once it is offline without copies. A peer of an earlier release declares nothing.

**Test.** `TestPagePausesMovesAndShowsProblems`, `TestNewUserJoinsUpdatesAndLeaves` and `TestLeavingPeersAddNoCapacity`.

**Cost.** The spec has one more field.
