# One slow gateway of two does not report it

**Found by** the model that wrote [the detection](../slow-gateways.md). `/healthz` stays 200, so a load balancer keeps sending it requests. Reads are slower; none is wrong.

**Cause.** A gateway compares itself with at least two others.

**Attempt.** One neighbour was allowed. Each row is 20 runs with a fake clock:

| Delay of 50 ms | In use | Reports that it is slow |
| --- | --- | --- |
| On the calls that gateway A makes | Both | A |
| On the calls of both, as when A's link is slow | Both | Neither |
| The same | Only B | **B, the healthy one** |

The first row is `TestSlowGatewayOfTwoReportsIt`, so the attempt makes that test pass. It was undone, because a real slow link delays both directions, and the third row takes the only good gateway out of service.

**Why two gateways cannot decide it.** All their exchanges cross both links. A delay on A's link and the same delay on B's give each of them the same measurements, so any rule that names A in one case names it in the other.

**Second attempt: coordinators as a reference.** Three servers that answer the exchanges but never sample stood in for the coordinators. Each row is 20 runs with a fake clock, with 50 ms on
every call across the named link, in both directions. All runs of a row agreed.

| Slow link | Reports that it is slow |
| --- | --- |
| A's, or B's | That gateway |
| That of a machine with B and one coordinator | B |
| That of a site with all coordinators | **Both** |
| That of a site with B and two coordinators | **A, the healthy one** |
| That of a site with B and all coordinators | **A, the healthy one** |

The third row could be corrected by requiring the other gateway's confirmation, and the fourth by requiring every coordinator to be late. The fifth cannot: the same pairs of servers are delayed as when A's
own link is slow, so every server has the same measurements. One main site and one remote gateway is an ordinary deployment. When clients fill that site's uplink, the rule would send A's clients there too. The attempt was dropped.

Three gateways have the same ambiguity if two of them share a site.

**Fix: peers as the third observer.** They are on the clients' side of both links. With one neighbour, a round is late only if two thirds of up to nine random peers also answer a ping 40 ms later than at best.
Their modems' queues are independent, and one that delays both gateways makes both *delayed* and neither slow. A lying peer is one vote of nine. `TestSlowGatewayOfTwoReportsIt` has seven cases with a fake clock; it was not run on real links.

**Limit.** A gateway with fewer than three peers, or whose link was already slow when they connected, does not report it.

## Slow from its start

`TestGatewayOfTwoThatWasSlowFromItsStartReportsIt` adds a constant 50 ms to every link of one gateway. The gateways could find that by comparing their shortest round trips to the same peers.
But a healthy gateway at a site 50 ms away has exactly those measurements. Any rule that passes the test therefore keeps such a gateway out of the pool for good, and halves the capacity of that
cluster, although 50 ms makes no read late. We built no such rule. A queue differs from a distance only once it has been shorter, and from then on the existing rule has its baseline.
