# A read missed an expired holder that had just returned (partly fixed)

**Found by** a model developer, from the limit on searches.

**Symptom.** A file's only reachable copy was on an expired peer. In a large cluster, reads got 503 from that peer's return until the shard's leader had recorded it.

**Cause.** A failed read searches all peers for copies that the catalog lacks. All gateways together may ask 5,000 peers a second for that, so in a large cluster most reads got no search, and the others an incomplete one.

**Fix.** The catalog lacks such a copy only just after its peer has connected. So a read whose search is refused or fails also asks the 64 peers that connected last, at the same rate of calls.

**Tests.** `TestReadFindsExpiredHolderAtItsReturnInLargeCluster` was the expected failure, and now also has 30,000 peers. `TestLatestArrivalsAreBoundedAndOnline` covers the list. Nothing ran on real processes.

**Cost.** In a large cluster, the 503 for an unreachable file comes up to 2 s later. While such reads last, each of the 64 peers gets up to 80 small calls a second.

**Still open.** In a mass return the holder leaves that list before the leader has reached it. Asking every arrival for every failed read is the load that [kept gateways from renewing their leases](../swarm.md).
`TestReadFindsExpiredHolderDuringMassReturnInLargeCluster` is the expected failure.
