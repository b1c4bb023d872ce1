# A gateway with a new advertised address stayed registered twice

**Found by** a model tester, who replaced a gateway's IP address with its DNS name.

**Symptom.** Peers linked to both addresses, each link replaced the other, and reads from slow peers got 503. `gateways remove` refused the old address as running.

**Cause.** A gateway answers under any address, and nothing asked who answers.

**Fix.** A gateway states its advertised address. It asks every other registered address until one answer comes, and removes those that lead to itself. `gateways list` and `remove` ask too.
Storing the former address in the data directory was rejected: a copied directory would remove a running gateway, and deletes would stop waiting for it.

The first version compared addresses. A second tester gave a gateway another one's address: it removed its own registration, and served a deleted file to a revoked token.
A gateway now recognises itself by a random ID, removes nothing until its advertised address has led to itself, and exits if another server answers there. While none answers, it cannot tell.

**Test.** `TestGatewayRemovesItsFormerAddress`, `TestGatewayRefusesAddressOfAnotherGateway`. **Cost.** One new method; one call to each gateway after a start, repeated every 2 s while that one is down.
