# A slow gateway's own speed tests took most of its link

**Found by** a model tester, as a lead: a nearly idle gateway on a link of 5 Mbit/s received 4 Mbit/s.

**Cause.** A gateway that [counts as slow](../slow-gateways.md) repeats its exchange of 2 MiB every second. It abandons a late one, but the bytes in the neighbours' sockets still arrive, ahead of every other call.

**Fix.** From the third late exchange in a row, each one's result stands for nine times as long as it occupied the link, and at most 20 s. That time ends with the round's last call, which waits behind those bytes.
The first detection and its confirmation are unchanged, and so are the small exchanges.

**Cost.** A gateway whose very slow link recovers can report `slow_gateway` for up to 20 s longer. The samples and small exchanges still take about 1 Mbit/s while it is in use.

**Test.** In `TestSlowGatewayLeavesMostOfItsLinkToClients`, with a simulated link of 5 Mbit/s, the measurements took 82% of the link before, and now take under 25%.
On real processes at 10 Mbit/s, on a busy machine, the gateway received 5.5 to 5.9 Mbit/s before, and 1.0 to 3.5 Mbit/s afterwards (one run each, in intervals of 3 s). In the second run, one of its health checks answered 200 in between; the cause is unknown.
