# A slow gateway's own speed tests take most of its link (open)

**Found by** a model tester, as a lead: a nearly idle gateway on a link of 5 Mbit/s received 4 Mbit/s.

**Cause.** A gateway that [counts as slow](../slow-gateways.md) repeats its exchange of 2 MiB every second. It abandons a late one, but the bytes in the neighbours' sockets still arrive, ahead of every other call.

**Attempt (`9bdac681`).** From the third late exchange in a row, each one's result stands for nine times as long as it occupied the link, and at most 20 s. That time ends with the round's last call, which waits behind those bytes.
The first detection and its confirmation are unchanged, and so are the small exchanges.

In a simulated link of 5 Mbit/s, the measurements then took under 25% instead of 82%. On real processes at 10 Mbit/s, the gateway received 1.0 to 3.5 Mbit/s instead of 5.5 to 5.9.

**It was reverted.** Another model tester found that the slow gateway's `/healthz` then answered 200 once or twice in 80 s, in four of four runs, and stayed 503 for 30 s instead of 3 after a recovery. The mechanism was not confirmed.
Rejoining the pool costs clients more than the tests do, because those run only while balancers avoid the gateway.

**Test.** `TestSlowGatewayLeavesMostOfItsLinkToClients` is an expected failure.
