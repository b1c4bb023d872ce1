# A partition between two sites starts repairs (open)

**Found by** a model tester, who confirmed an admitted limit on real processes.

**Symptom.** For 40 s, the coordinator, one gateway and 6 peers were cut off from the other gateway and 18 peers. 89 of 120 files were copied, although every holder was online.
A partition longer than `departure_timeout` also exceeded the copy limit.

**Cause.** A peer is offline as soon as one settled home gateway lacks it, even if a lost gateway could still have it. The loss of that site looks the same.

**Tried and undone** (`34f4a90`). Peers that lost their last link within six heartbeat intervals of a gateway's loss were unknown for up to 12 hours, if they were at least eight
and a quarter of those online. That stopped the repairs of a clean partition. A second model tester then found that:

- after an outage of all gateways from which one did not return, peers that had left meanwhile stayed unknown, and a file with one copy was not repaired;
- after the real loss of a site, `peer leave` waited for the dead holders;
- a reconnection of 0.4 s, or a partition soon after a gateway's restart, still started the repairs.

Files that keep one copy for 12 hours are worse than needless copies. Another attempt must drop a set that was collected while no peer was online, and must not delay releases
or files below three copies.

**Test.** `TestPeersBehindPartitionAreUnknown`, an expected failure.
