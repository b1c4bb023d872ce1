# The Go client waited without end for one stuck request

**Found by** a model tester of the documented limits.

**Cause.** The client left only a gateway that failed its probes, because no fixed timeout fits a large file.

**Fix.** An attempt without progress ends after 45 s, plus the time that slow peers need for its body. The timeout doubles, and such an attempt does not count, so a slow request still succeeds.
Exempting only the last attempt failed a slow download when that one went to a stopped gateway, as a model tester showed.

**Tests.** `TestStuckRequestOnALiveGatewayIsRepeated` and `TestSlowRequestSucceedsAfterItsTimeouts`.

**Cost.** A request that needs over 45 s is repeated. The owner keeps the segments that it has fetched.
