# The Go client waited without end for one stuck request

**Found by** a model tester of the documented limits.

**Cause.** The client left only a gateway that failed its probes, because no fixed timeout fits a large file.

**Fix.** An attempt without progress ends after 45 s, plus the time that slow peers need for its body. The timeout doubles, and the last attempt has none, so a slow request still succeeds.

**Tests.** `TestStuckRequestOnALiveGatewayIsRepeated` and `TestSlowRequestSucceedsAfterItsTimeouts`.

**Cost.** A request that needs over 45 s is repeated. The owner keeps the segments that it has fetched.
