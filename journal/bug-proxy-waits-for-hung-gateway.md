# One hung gateway delayed half of the nginx example's requests

**Found by** a model tester of the clients, who paused one of two gateways.

**Cause.** The kernel still accepts its connections, nginx has no active health check, and the example waits 15 minutes for a header.

**Partial fix.** With `least_conn`, the waiting requests turn later ones to the other gateways. One of ten sequential requests waits, instead of five.

**Open.** Those that reach it still wait. In the tester's bursts of ten, whose clients leave after 40 s, four or five still do. A shorter timeout would fail or repeat large downloads, because a gateway verifies a whole response before its header.

**Test.** `TestNginxExample/HungGateway` shows both parts.
