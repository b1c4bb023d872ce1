# A new credential got 401

**Found by** a model tester of the clients. A quarter to a half of the first requests after `credentials create` got 401, for about 3 ms. A sole gateway that missed the creation refused it throughout an outage of the coordinators.

**Cause.** The command did not wait for the gateways, and a gateway calls every unknown access key invalid.

**Fix.** The command waits for the gateways, and names those that have not confirmed.

**Test.** `TestCreateNamesGatewayThatLacksCredential`.

**Cost.** Up to 5 s while a gateway is down.

**Second fix.** A gateway that missed the creation still answered 401. It now calls a well-formed access key invalid only if that is on record as revoked, or a linearizable read of the directory, begun after
the request, lacks it. Otherwise it answers 503. The read is a new method, so that clients without a credential append nothing to the root group's log. A leader of an earlier release gets an empty update instead.

**Tests.** `TestCredentialThatSoleGatewayMissedIsNotInvalid`, `TestAccessKeyThatClusterLacksIsInvalid` and `TestUnknownAccessKeyIsAbsentOnlyIfCurrentDirectoryLacksIt`.

**Cost.** Without a majority of the root group, a mistyped access key, or one whose revocation before catalog version 3 is not on record, gets 503 after up to 3 s.
