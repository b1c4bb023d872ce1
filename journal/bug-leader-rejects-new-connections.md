# A follower cannot forward to a leader that rejects new connections (open)

**Found by** a model tester, with a firewall on one coordinator that dropped new connections and kept the established ones.

**Symptom.** A restarted gateway failed 10 of 32 reads by name and about half of its uploads, while its `/healthz` answered 200. The leader kept its shards.

**Cause.** `forwardToLeader` uses `forwardingPool`, which dials at its first use, although Raft's pool has a working connection to the leader.

**Not fixed.** No attempt was made, for lack of time. The follower could fall back to Raft's pool after a failed dial.

**Test.** `TestFollowerForwardsToLeaderThatRejectsNewConnections`, expected to fail.
`TestGatewayReachesLeaderThatAcceptsNoNewConnection` shows it with a whole client and real coordinators, unless an election intervenes.
