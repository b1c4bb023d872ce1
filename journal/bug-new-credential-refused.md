# A new credential got 401

**Found by** a model tester of the clients. A quarter to a half of the first requests after `credentials create` got 401, for about 3 ms. A sole gateway that missed the creation refused it throughout an outage of the coordinators.

**Cause.** The command did not wait for the gateways, and a gateway calls every unknown access key invalid.

**Fix.** The command waits for the gateways, and names those that have not confirmed.

**Test.** `TestCreateNamesGatewayThatLacksCredential`.

**Cost.** Up to 5 s while a gateway is down.

**Still open.** Such a gateway answers 401 until it reaches another server. No fix was tried. Left to try: answer 503 for an unknown, unrevoked access key while no server has recently confirmed the directory. `TestCredentialThatSoleGatewayMissedIsNotInvalid` shows it, and is marked as expected to fail.
