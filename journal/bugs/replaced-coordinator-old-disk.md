# A replaced coordinator's old disk took the gateways from its successor

**Found by** a model tester, on real processes. No release has it.

**How it showed.** With one replica, a coordinator was replaced, and then started from a disk from before that. After a restart of its successor, every name answered 503,
even once the old coordinator was stopped and the gateways were restarted.

**Cause.** Gateways seldom call the root group, so the replaced coordinator was still their presumed leader. Its old directory made them ask that leader for the current one. It answered as the
sole voter, they took that for a rollback, and their `MergeDirectory` raised its version above the successor's. They then adopted and stored a directory that named only the replaced coordinator.

**Fix.** A presumed leader counts only while the directory lists it. Otherwise a call starts at the voters, as a new client's does.

**Rejected.** Refusing a merge between directories without a common coordinator. Other calls, such as a gateway's registration, would still reach the replaced coordinator.

**Tests.** `TestReleasedCoordinatorIsNotPresumedLeader` in `internal/clusterclient` fails without the fix. `TestLeaderThatDirectoryLacksIsReachedByRedirect` covers the cost.

**Cost.** While a gateway's directory lacks a group's leader, each call to it takes one redirect.

**Limit, from the code and not reproduced.** A gateway whose directory still lists the replaced coordinator, because the replacement is unfinished or the gateway missed its end, can still reach it.
To that gateway, it looks like a root group that started from old disks.

**Also found.** Its successor [recorded a false rollback](replaced-coordinator-false-rollback.md).
