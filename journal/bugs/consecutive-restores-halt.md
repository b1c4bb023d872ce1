# Two restores within about a second halt the catalog

**Found by** a model developer, in tests that destroy every server and restore a backup twice.

**How it showed.** After the second restore, the root group halted, because a peer had a position that its history lacked.

**Cause.** A restore that finds no server takes its ballot from the clock's seconds. In the same second, or after more cold starts than seconds, that ballot is not above the first restore's terms, so a peer's position looks like a later one of the new history.
This is from the code, and from the halts ending once the tests waited for a later ballot.

**Fix.** A restored group uses the ballots of two seconds: the loss's, and that of its first start. `restore --accept-loss` returns only once the clock has passed both.
The ballot's 32-bit counter has no room for a finer clock. A first attempt waited for one second, and failed the test, because it overlooked the first start.

**Cost.** The command takes up to 2 seconds longer. A clock that is set back, or more cold starts than seconds, can still cause the halt, which is the safe outcome.

**Test.** `TestSecondLossWithinSecondHasHigherBallot` in `internal/e2e/recovery` fails without the fix. It compares a restored cluster's term with the clock's ballot, and replaces a test of `MakeLossBallot` alone, which cannot see the wait.
