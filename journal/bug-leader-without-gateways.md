# A coordinator that reached no gateway kept its shards

**Found by** a model tester of partitions.

**How it showed.** One of three coordinators lost its routes to the gateways, but not to the other two. Its shards refused uploads and reads by name, and repaired nothing, for as long as that lasted.

**Cause.** The preference for a leader depended only on Raft and the roster.

**Fix.** A leader hands its groups to a voter that has reached more of the registered gateways for 3 s and a heartbeat interval. That also covers a cut between one gateway and one coordinator. A gateway that is dead for all moves nothing.

**Test.** `TestCoordinatorWithoutGatewaysLeadsNoGroup` in `internal/coordinator`.

**What remains.** Only a leader serves a shard, so if every voter is cut off from some gateway, one of those answers 503 for it (`TestGatewaysReachLeaderWhileEachLacksOneVoter`); a fix needs coordinators that forward calls.
A fault that only stops gateways from dialing a coordinator is not noticed, as another model tester showed with a one-way firewall (`TestGatewayReachesLeaderThatItCannotDial`). The count has only the coordinator's own watches.
Gateways could report their failed calls in the responses to those; that was not tried.
