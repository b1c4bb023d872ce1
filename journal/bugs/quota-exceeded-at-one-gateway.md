# Four kinds of write exceeded a quota at one gateway

**Found by** two model testers, of the clients and of the guards. The moves were a known issue.

**Symptoms.** Ten undeletes took a bucket to four times its quota after its retention was turned off. An unchanged upload beside a delete was not charged. Completions whose parts were replaced meanwhile stored 90 MB under a quota of 25 MB. Concurrent or interrupted moves left several names.

**Cause.** The gateway admitted a write for a growth that it had computed from state which the commit did not check.

**Fix.** A change carries the bytes for which it was admitted. Its shard computes the growth with the same function, from the state that it changes, and refuses more. A gateway runs the moves of one source in turn, and
a move ends the version that a concurrent write of its source has retained. After a move that has left both names, the gateway charges moves for as long as the bucket is above its quota.

**Tests.** `TestWriteAddsAtMostItsAdmittedBytes`, `TestUndeletesUnderShortenedRetentionStayWithinQuota`, `TestConcurrentMovesOfOneSourceStayWithinQuota` and `TestInterruptedMovesExceedQuotaOnlyOnce`.

**Cost.** One field in a command. A completion under a quota reads its parts twice in the shard.

**Second fix.** The moves that one interruption caught between their steps still exceeded the quota, once for each gateway and each start of it. Both names now [share one charge](../shared-charges.md), which replaced the rules for moves above.
`TestInterruptedMoveStaysWithinQuota` had expected the copy to disappear. It now checks the usage after three interruptions and after each purge, and replaces `TestInterruptedMovesExceedQuotaOnlyOnce`.
