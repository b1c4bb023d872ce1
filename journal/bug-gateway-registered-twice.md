# A gateway with a new advertised address stayed registered twice

**Found by** a model tester, who replaced a gateway's IP address with its DNS name.

**Symptom.** Peers linked to both addresses, each link replaced the other, and reads from slow peers got 503. `gateways remove` refused the old address as running.

**Cause.** A gateway answers under any address, and nothing asked who answers.

**Fix.** A gateway states its advertised address. It asks every other registered address until one answer comes, and removes those that lead to itself. `gateways list` and `remove` ask too.
Storing the former address in the data directory was rejected: a copied directory would remove a running gateway, and deletes would stop waiting for it.

**Test.** `TestGatewayRemovesItsFormerAddress`. **Cost.** One new method; one call to each other gateway after a start, repeated every 2 s while that one is down.
