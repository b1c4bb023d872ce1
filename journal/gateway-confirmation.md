# Confirmation of a gateway

## Problem

A gateway that starts cannot tell that its disk is old. At b2fc85d it compared its tombstones and revocations with records on the peers, other gateways and running replicas. That took six states
for each shard, and left four known issues in which a deleted file was served or a revoked token accepted. In each, everything that the gateway could reach had missed the change too, so no
further evidence could fix them. Without a quorum it also bypassed both caches, which saturated the peers' uplinks just when reads depended on them.

## Options

| Option | Result |
| --- | --- |
| More evidence from peers | Rejected: a cluster that lost the change looks the same as one that never made it. |
| Confirmation by a gateway that kept running | Rejected by argument. B is cut off; A is stopped and removed, restarts, and is confirmed by B's old directory. B reconnects, a delete answers 204, and A serves the file. [No variant is safe](bugs/restarted-gateways-serve-nothing.md). |
| A time limit on reads without the catalog | Rejected: readability by hash has no time limit. |
| Confirmation by a quorum only, and a proxy until then | Chosen. If every gateway restarts without a quorum, reads get 503 where b2fc85d often served them. |

[The design](../internal/gateway/README.md#confirmation-of-a-gateway) has the rule. Its details were decided as follows.

| Question | Choice | Alternative |
| --- | --- | --- |
| What proves that a directory is current? | It has the gateway's random incarnation ID. Removal and a new epoch need no case of their own. | A separate linearizable read, with a flag for each epoch |
| How is old state dropped? | Each registration gets a new `locate.Resolver`. | Load marks and invalidation counters, as before |
| How are late registrations fenced? | By the address's previous ID | By the directory's version: gateways that start together would conflict quadratically. |
| How do proxied reads travel? | HTTP over the link port, through `httputil.ReverseProxy` | The public address may be loopback or have another name's certificate. A framed call would need a streaming protocol. |
| `/healthz` while it only proxies | 503, so a rolling restart stops before it has restarted the last confirmed gateway | 200 |
| Removal of a running gateway | Still refused. It confirms by stopping in order. | A call that retires it: a service manager would restart it, and it would register again. |
| Asking other gateways for missed deletes | Kept, as a batched query by file ID. It narrows what a cut-off gateway serves, but no promise depends on it. | Copying their logs, with cursors |

## Wrong guesses

- The dead generations that a holder has not removed looked sufficient. But the tombstone file had also covered a holder that confirms its removal and returns with an old disk. A first load now includes the catalog's latest deletes.
- With caches in use, a valid lease no longer sufficed to confirm a delete. After a renewal that omits deletes, a search can cache a dead file's location, and the holder can remove its copy before the next load. A confirmation now awaits that load, which drops the cached locations. Reading the code found this; the random seeds did not.
- The proxy first tried one gateway for each read. With that one paused, 7 to 10 of 30 reads hung or got 503 on real processes, although another served. A timeout cannot tell a pause from the verification of a large file, so each waiting read now follows the shared search for targets.
- A pending delete first named addresses, which responses must not reveal. It names the gateways' public IDs.
- Reads during an outage now go to the block's owner, and each of the two gateways waited 500 ms for the leader. The wait is 60 ms once a renewal has failed and the lease has ended.

## Measurements

Real processes on four cores: 3 coordinators, 4 gateways, and 24 peers at 8 Mbit/s. 100 cached files of 500 kB were read 96 times a second, twice the uplinks' capacity, for 25 s after two coordinators lost power.
The first two builds ran alternately.

| Build | Runs | Missed, of 2,400 reads | From peers | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| b2fc85d | 3 | 539 to 576 | 21 MB/s | 1.2 s | 2.0 s |
| Caches during the outage | 3 | 0 | 0 | 0.12 s | 1.03 s |
| And the shorter wait | 2 | 0 | 0 | 0.07 to 0.11 s | 0.13 s |

With a quorum, the median is 2 ms. The rest is the two waits for the leader.

`TestResolverServesExactlyWhatNoConfirmedDeleteEnded` runs the resolver in simulated time against a model of one shard, with crashes, stops, partitions, a stale replica and a holder that removes copies late.
500 seeds, with 11,755 confirmed deletes and 22,321 reads served without a lease, had no violation. Mutations of the resolver failed as follows, before failing loads were added to the model:

| Mutation | Failing seeds of 500 |
| --- | --- |
| A delete leaves the cached location. | 498 |
| No search of the peers | 404 |
| Answers before the first load | 231 |
| A load adds nothing. | 131 |
| A stale replica's answer needs no holder. | 68 |
| A confirmation needs no lease. | 5 |
| A read trusts a lookup that began before it. | 2 |
| A confirmation during a gap; locations kept after the load that ends it | 0; `TestLocationFoundDuringGapDoesNotOutlastConfirmedDelete` catches both. |
| Loads after the first add nothing. | 0, because each confirmation carries its own tombstone. |
