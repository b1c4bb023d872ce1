# A search of a large cluster ended before it had asked the holder

**Found by** a model developer, from the limit on a gateway's searches. `TestSearchFindsOnlyHolderInLargeCluster` showed it as an expected failure.

**Symptom.** While neither the catalog nor a location index answered, a read got 503 although its holder was online.

**Cause.** A search ended after 5 s, and a gateway asks 2,000 peers a second. With 30,000 peers, a busy gateway asked a third of them, and took that for all.

**Fix.** A search that has no holder yet lasts until its round has asked every peer, as long as a read waits for it. The limit on calls stays, because a higher rate
[kept gateways from renewing their leases](../swarm.md). Searches that no read waits for, and those for files that a current catalog or a complete index lacks, end as before.

**Tests.** `TestSearchFindsOnlyHolderInLargeCluster` and `TestSearchOfLargeClusterEndsWithItsLastRead`.

**Cost.** In such an outage with 30,000 peers, a read with one online holder takes 7.5 s on average, after the round in progress. An absent file gets its 503 after 10 to 30 s
instead of 5 to 10, and after up to three times that if a peer is silent. Nothing changes below 10,000 peers. A search in which each gateway asks its own peers would be faster, and was not built.
