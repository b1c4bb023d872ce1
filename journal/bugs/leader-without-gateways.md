# A coordinator that reached no gateway kept its shards

**Found by** a model tester of partitions.

**How it showed.** One of three coordinators lost its routes to the gateways, but not to the other two. Its shards refused uploads and reads by name, and repaired nothing, for as long as that lasted.

**Cause.** The preference for a leader depended only on Raft and the roster.

**Fix.** A leader hands its groups to a voter that has reached more of the registered gateways for 3 s and a heartbeat interval. That also covers a cut between one gateway and one coordinator. A gateway that is dead for all moves nothing.

**Test.** `TestCoordinatorWithoutGatewaysLeadsNoGroup` in `internal/coordinator`.

**Later bugs.** The count missed [a one-way fault, and a cut at every voter](leader-that-gateways-cannot-dial.md), and was [wrong after a restart](restarted-coordinator-takes-all-shards.md).
