# A running gateway that was removed served a deleted file

**Found by** a model tester, on real processes. The last release has it too.

**How it showed.** A gateway and one holder were cut off from the other servers. `gateways list` showed it as `down`, the operator removed it, and a delete answered 204. It went on serving the file, although its peers had the removal on record.

**Cause.** It read a peer's record only at a new connection, and ignored a removal there once its directory had been confirmed.

**Fix.** While it lacks a lease, a gateway reads three peers' records each second. If one shows a later removal, reads without the catalog and `/healthz` get 503. It adopts revocations in the same way.
Once it has every lease again, it ignores that record, which may be of a lost history.

**Tests.** `TestGatewayWithoutLeaseLearnsOfItsRemoval` in `internal/gatewayd`, and `TestRunningGatewayObeysItsRemoval` in `internal/e2e/revocations`.

**Cost.** Three small calls a second for each gateway during an outage of a shard.

**What remains.** The gateway serves the file for the few seconds until it learns of the removal, and for as long as it reaches no peer that has it (`TestRemovalThatEveryReachablePeerMissed`). To the operator's command such a gateway equals a dead one,
which must be removable. To the gateway the partition equals an outage of the other servers, in which it must serve. So the operator has to stop a gateway before removing it.
