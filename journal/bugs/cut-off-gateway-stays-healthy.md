# A cut-off gateway with a few peers stayed healthy

**Found by** a model that reviewed the known issues. A gateway with no coordinator, no other gateway and 3 of 100 peers kept `/healthz` at 200, if none of those peers could ask another gateway for it.

**Cause.** A gateway leaves the pool on [the answer of a better one](../gateway-health.md). Without an answer it left only with no peer at all.

**Fix.** It also leaves with at most a sixteenth of the peers that it reached while it had another server. With eight copies, 60% of the files then have no reachable holder.

**Test.** `TestGatewayThatReachesOnlyPeersReportsIt`. Its former version had no time before the cut, so nothing that the gateway could observe told 3 of 100 peers from a cluster of three. It was not run on real processes.

**Cost.** If all other servers and over 94% of the peers are really gone, the pool is empty, although the last gateway could serve some files.

**What no rule can fix.** With more peers and no relay, the gateway observes exactly what the last survivor of an outage does, and that one must stay.
`TestCutOffGatewayWithQuarterOfPeersReportsIt` shows that case as an expected failure.
