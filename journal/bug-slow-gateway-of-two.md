# One slow gateway of two does not report it (open)

**Found by** the model that wrote [the detection](slow-gateways.md). `/healthz` stays 200, so a load balancer keeps sending it requests. Reads are slower; none is wrong.

**Cause.** A gateway compares itself with at least two others.

**Attempt.** One neighbour was allowed. Each row is 20 runs with a fake clock:

| Delay of 50 ms | In use | Reports that it is slow |
| --- | --- | --- |
| On the calls that gateway A makes | Both | A |
| On the calls of both, as when A's link is slow | Both | Neither |
| The same | Only B | **B, the healthy one** |

The first row is `TestSlowGatewayOfTwoReportsIt`, so the attempt makes that test pass. It was undone, because a real slow link delays both directions, and the third row takes the only good gateway out of service.

**Why two gateways cannot decide it.** All their exchanges cross both links. A delay on A's link and the same delay on B's give each of them the same measurements, so any rule that names A in one case names it in the other.

**Not tried.** The coordinators could be the third party, if they answered the same exchanges of 2 MiB. That adds a protocol, and load beside their Raft traffic.
