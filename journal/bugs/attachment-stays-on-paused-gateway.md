# A large upload of the Go client stayed on a paused gateway

**Found by** a model tester of the clients. From 8 MiB, `PutObject` took 36 s instead of 9 s beside a running gateway.

**Cause.** The attachment that precedes such an upload had no successors to probe, so it waited as if every gateway were silent.

**Fix.** It has the other gateways as successors. It still has no timeout on a gateway that answers probes; the documented one would be 20 days.

**Test.** `TestLargeUploadLeavesPausedGateway`. **Cost.** None.
