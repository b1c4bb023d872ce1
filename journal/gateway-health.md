# What /healthz says, and how a gateway stops

## Problem

A stress test of the third release, on real processes, found three faults. The listener closed 2 ms after SIGTERM, so a rolling restart refused about 4% of its requests, and a download was cut after 10 s.
A gateway on the minority side of a partition stayed at 200 and failed every read by name after 10 s. One that was cut off from all servers failed 18% of its reads by hash.

## When to leave the pool

A gateway without a catalog sees the same thing in two cases: it is cut off, or the coordinators are down. It must leave in the first and stay in the second.

| Rule | Why not |
| --- | --- |
| 503 without a lease | Empties the pool in every catalog outage, in which reads by hash still work. |
| 503 without a lease and without a majority of the gateways | Empties it if a room with the coordinators and most gateways loses power. With two gateways it decides nothing. |
| Peers carry notes between their two gateways in every ping | Costs bytes all the time, needs clocks against replays, and takes a heartbeat. |
| Ask a peer of any release for a data link to the other gateway, and interpret the refusal | Shows that the other gateway runs, but not what it reaches, so both sides of a partition during an outage would leave. |
| **Leave only on the answer of a serving gateway that reaches more** | Chosen. |

The first four were rejected on paper. In the last, a peer relays the question when the gateways cannot call each other, and a MAC over a nonce keeps it from forging the answer. That needs one upgraded peer.

Comparing shards first and peers second would send all clients to a gateway that has the catalog and an eighth of the peers. So the catalog only doubles a gateway's score. Doubling and halving cancel
along any chain of comparisons, and each step needs a margin, so there is no cycle. `TestSomeGatewayAlwaysStays` checks 100 random partitions with a fake clock.

A gateway that is out of the pool reports itself as delayed, so that it is no reason for a slow one to leave too.

**Limit.** A gateway with no route at all to the others, not even through a peer, has no evidence and stays, [unless it has also lost nearly all peers](bugs/cut-off-gateway-stays-healthy.md). Its clients probably have no such route either.

## The drain period

A fixed period would lengthen every stop in tests and on clusters without a balancer, and would still be too short for a balancer that checks every 30 s. The gateway instead recognizes balancers by their
periodic checks, and waits until each has had three refusals. A start-up script's polls have ended by then, and the Go client's probes use `HEAD`, so neither counts.

Idle connections stay open during that period, because closing one races with the balancer's next request on it. A connection ends after its next response instead.

The first version closed the ports as soon as the balancers had noticed. HAProxy then finds the connection refused, takes the gateway for dead, and ends its running downloads. The ports now stay open until those have finished.

Ownership of cached blocks needs no protocol: a gateway that has stopped answering refuses `ReadSegment`, and the caller fetches from the holders. Announcing the stop through `slow_ms` was rejected, because callers
then cancel their running reads, and keep avoiding the gateway after its restart.

Readiness used to count the peers that were online at *any* gateway. With two gateways, the second could therefore stop before a single peer had returned to the first. A gateway now waits for its own peers at both ends of a restart.

## HAProxy

| Attempt | Result |
| --- | --- |
| `on-marked-down shutdown-sessions` alone | Would end the downloads of a gateway that answers 503 to drain. `error-status L7OKC` with `disable-on-404` makes any 503 a soft stop, and only silence a failure. |
| A short `timeout server` with retries | Rejected: a large response is verified for minutes before its header. |
| Two stages, of which the outer repeats reads | A read at a hung server was answered by another after 2.6 s, with a check timeout of 1 s. |

The shipped check timeout is 2 s, and that read takes 5 s, because a timeout ends all of a gateway's requests, and a busy gateway must not be taken for a hung one.
