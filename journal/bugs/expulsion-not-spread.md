# `revoke peer` ended before any peer had the revocation

**Found by** a model tester of the operator's tools, which erased every server's disk as the command ended. The restored cluster admitted the peer.

**Cause.** Only `credentials revoke` waited for the gateways to pass a revocation to their peers.

**Fix.** `revoke peer` and `revoke invitation` use the same wait. **Test.** `TestPeersHaveExpulsionWhenCommandEnds`.

**Cost.** Up to 5 s while a gateway is down.
