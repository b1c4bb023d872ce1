# A partition between two sites started repairs

**Found by** a model tester, who confirmed an admitted limit on real processes.

**Symptom.** For 40 s, the coordinator, one gateway and 6 peers were cut off from the other gateway and 18 peers. 89 of 120 files were copied, although every holder was online.
A partition longer than `departure_timeout` also exceeded the copy limit.

**Cause.** A peer was offline as soon as one settled home gateway lacked it, even if a lost gateway could still have it.

**Fix.** No exact one exists, because the loss of that site looks the same. A coordinator's view now collects the peers that lose their last link within six heartbeat intervals of
a gateway's loss. They are unknown while they are at least eight, and a quarter of those that were online. That ends when the gateway is settled again or removed, or after 12 hours of real time.

**Tests.** `TestPeersBehindPartitionAreUnknown` in `internal/hub`; `TestPeersThatVanishWithGatewayAreUnknown` and `TestPartitionEnds` in `internal/presence`.

**Costs.** After the real loss of a gateway with that many peers, their files are repaired up to 12 hours later, however few copies remain, unless `gateways remove` runs.
With eight or more peers online, any departure in the six intervals (30 s) after a gateway's loss counts only at their end.

**Still open.** A smaller or longer partition starts repairs. So does a coordinator that starts during one, because it never saw the peers vanish
(`TestViewThatStartsDuringPartitionKeepsPeersUnknown`, an expected failure).
