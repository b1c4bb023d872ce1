# Two restores within about a second halt the catalog

**Found by** a model developer, in tests that destroy every server and restore a backup twice.

**How it showed.** After the second restore, the root group halted, because a peer had a position that its history lacked.

**Cause.** A restore that finds no server takes its ballot from the clock's seconds. In the same second, or after more cold starts than seconds, that ballot is not above the first restore's terms, so a peer's position looks like a later one of the new history.
This is from the code, and from the halts ending once the tests waited for a later ballot.

**Open.** No fix was built. The ballot's 32-bit counter has no room for a finer clock, and its suffix would not order a ballot above a cold start's. The halt is the safe outcome, and the next accepted loss has a later clock.

**Test.** `TestSecondLossWithinSecondHasHigherBallot` is the expected failure. It shows the ballots, and not the halt.
