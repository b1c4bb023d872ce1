# A gateway that could not dial a leader answered 503

**Found by** a model tester of partitions.

**How it showed.** A firewall dropped the gateways' connections to one coordinator, whose own connections worked. After 60 s, 10 of 32 reads by name and 17 of 32 uploads got 503. The same happened when every voter was cut off from some gateway.

**Cause.** A gateway reached a leader only directly. The [preference for a leader](leader-without-gateways.md) counts only a coordinator's outgoing watches, and in the second case no choice of leader helps.

**Fix.** If a follower redirects a call to a member whose connection has just failed, the caller asks that follower to forward it (`ForwardToLeader`). The leader sees the same bytes. All servers have the same permissions, the header has the gateway's witness report,
a lease starts when the gateway sends its request, and a command's deadline is on the leader's clock. Cancellation passes through both hops. Only the leader's own response is final, so a failed or old follower changes nothing.

**Tests.** `TestGatewayReachesLeaderThatItCannotDial` and `TestGatewaysReachLeaderWhileEachLacksOneVoter` in `internal/coordinator`, and `forward_test.go` there and in `internal/clusterclient`.
The tester's script then had no failure. Nor had puts, reads and deletes through three gateways that each lacked another coordinator, also while one coordinator was paused.

**Cost.** One new method, and a second connection between coordinators once it is used. A forwarded call takes two more round trips, and first waits up to 250 ms if a dial has just started. A silent cut is noticed after about 3 s.
