# Credentials got 503 for some seconds after every server restarted

**Found by** a model tester, who saw up to 8 s.

**Not reproduced.** In eight restarts of three coordinators and two gateways, half of them by SIGKILL, at a load average of about 200 on 32 cores, credentials worked again after 0.3 to 1.1 s and uploads after at most 1.3 s.

A gateway cannot confirm its directory before the root group has a leader, so slow coordinators explain such a wait. Reads no longer depend on them: [the peers confirm them](gateway-restart-without-servers.md)
a heartbeat interval and 1 s after the first has connected (`TestRestartedGatewayServesFileWithoutCoordinators`).
