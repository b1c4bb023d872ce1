# In an overload, reads waited for connections that the gateway kept closing

**Found by** a model tester, in a run at the archive's size: at 2.5 times its read rate, up to 98% of the reads missed, and only 6% got a 503.

**Cause.** Running requests could hold every connection. Each new connection then searched the whole table for one to close, and found one that had just been accepted, or whose request was still unread. Its client dialed again. The lab's generator answered each such failure by closing all of its idle connections to that gateway, and did so again at each change of its health.

**Fix.** Running requests hold at most 7/8 of the connections (uploads 63/64), and one address a little less. Any further request gets a 503 before its authentication, and keeps its connection. The search looks at 512 connections at most, spares those with unread bytes, and closes at most 500 a second that were used in the last 0.5 s. The generator keeps the connections that have answered since the failed request began.

[Connections in an overload](../connection-overload.md) has the measurements. The collapse on a saturated network remains open.

**Tests.** `TestWaitingRequestsLeaveConnectionsForRefusals`, `TestNewConnectionsReplaceRecentOnesSlowly`, `TestConnectionWithBytesOnTheirWayIsNotReplaced` and `TestFailureKeepsConnectionsThatHaveAnsweredSince`.

**Cost.** One client or proxy can run reads on 85% of the connections instead of all.
