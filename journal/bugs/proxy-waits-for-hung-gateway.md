# One hung gateway delayed half of the nginx example's requests

**Found by** a model tester of the clients, who paused one of two gateways.

**Cause.** The kernel still accepts its connections, nginx has no active health check, and the example waits 15 minutes for a header.

**First attempt.** With `least_conn`, the waiting requests turned later ones to the other gateways. One of ten sequential requests waited, instead of five, and four or five of a burst of ten.
A shorter timeout would fail or repeat large downloads, because a gateway verifies a whole response before its header.

**Fix.** The example's upstream is now [HAProxy](../gateway-health.md#haproxy), which checks the gateways and repeats such a read at another.

**Test.** `TestExamplesWithHungGateway/ReadThroughNginx`.
