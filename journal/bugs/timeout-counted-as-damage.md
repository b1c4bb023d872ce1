# A gateway's restart made an eviction remove a churn group

**Found by** a model tester.

**How it showed.** Both gateways restarted during the read-back of a returning holder. Its intact copy, the only one in its group, was evicted.

**Cause.** Every file that a read-back did not return counted as unreadable, which made its holder the preferred one to evict.

**Fix.** Only damage, or three failures of the peer itself on one connection, count so. After three other failures or a timeout the copy is unknown: it justifies no eviction, and groups decide which copy goes.

**Tests.** `TestGatewayFailureDuringReadBackEvictsNoChurnGroup`, `TestUploadEvictsNoCopyWithoutVerdict`.

**Cost.** A copy that fails without a verdict prolongs an excess by 0.75 s.
