# A coordinator that reached no gateway kept its shards

**Found by** a model tester of partitions.

**How it showed.** One of three coordinators lost its routes to the gateways, but not to the other two. Its shards refused uploads and reads by name, and repaired nothing, for as long as that lasted.

**Cause.** The preference for a leader depended only on Raft and the roster.

**Fix.** A leader whose watches of all registered gateways have failed for 3 s hands its groups to a voter that has reached one for as long. If there is none, nothing moves.

**Test.** `TestCoordinatorWithoutGatewaysLeadsNoGroup` in `internal/coordinator`.

**What remains.** A leader that reaches some gateways keeps its shards, and the others answer 503 for them. So does a leader that can call the gateways while they cannot call it.
