# A restarted coordinator took every shard while a gateway was silent

**Found by** a model tester of the [fix that caused it](leader-without-gateways.md).

**How it showed.** One gateway was powered off, and a coordinator that was cut off from the others restarted. All 32 names failed for about 11 s.

**Cause.** A gateway whose first watch was still pending counted as reached. The new process reported no unreached gateway, and the leaders one.

**Fix.** A coordinator's status counts pending watches as unreached. The window of recent counts omits them, so a healthy coordinator still leads as soon as its gateways respond.

**Test.** `TestGatewayIsUnreachedUntilItsFirstResponse` in `internal/coordinator`. The tester's script then had no failure.

**Cost.** A restarted coordinator regains its groups only after its gateways' first responses.
