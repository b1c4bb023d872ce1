# A follower could not forward to a leader that rejected new connections

**Found by** a model tester, with a firewall on one coordinator that dropped new connections and kept the established ones.

**Symptom.** A restarted gateway failed 10 of 32 reads by name and about half of its uploads, while its `/healthz` answered 200. The leader kept its shards.

**Cause.** `forwardToLeader` used only `forwardingPool`, which dials at its first use, although Raft's pool had a working connection to the leader.

**Fix.** After a transport error, the follower sends the call over Raft's connection. The calls of a hedge are now forwarded too, if the leader is unresponsive and is not the
member that the hedge replaces. That one may be executing the call, and its connection times out within 3 s.

**Test.** `TestFollowerForwardsToLeaderThatRejectsNewConnections`, `TestGatewayReachesLeaderThatAcceptsNoNewConnection` and `TestHedgeIsForwardedToUndialableLeader`.

**Cost.** While the fault lasts, forwarded calls share the limits of Raft's connection. If the firewall drops packets silently, the first call waits for two dials of 3 s.
