# Four kinds of write exceeded a quota at one gateway

**Found by** two model testers, of the clients and of the guards. The moves were a known issue.

**Symptoms.** Ten undeletes took a bucket to four times its quota after its retention was turned off. An unchanged upload beside a delete was not charged. Completions whose parts were replaced meanwhile stored 90 MB under a quota of 25 MB. Concurrent or interrupted moves left several names.

**Cause.** The gateway admitted a write for a growth that it had computed from state which the commit did not check.

**Fix.** A change carries the bytes for which it was admitted. Its shard computes the growth with the same function, from the state that it changes, and refuses more. A gateway runs the moves of one source in turn, and
a move ends the version that a concurrent write of its source has retained. After a move that has left both names, the gateway charges moves for as long as the bucket is above its quota.

**Tests.** `TestWriteAddsAtMostItsAdmittedBytes`, `TestUndeletesUnderShortenedRetentionStayWithinQuota`, `TestConcurrentMovesOfOneSourceStayWithinQuota` and `TestInterruptedMovesExceedQuotaOnlyOnce`.

**Cost.** One field in a command. A completion under a quota reads its parts twice in the shard.

**What remains.** The moves that one interruption catches between their steps exceed the quota, once for each gateway and each start of it. The two names are in different shards. Removing the copy instead could remove the last name
when the outcome of the source's delete is unknown, and charging every move would forbid renames in a full bucket.
