# A new gateway takes the load marks of an old disk

**Found by** a model tester, on real processes.

**How it showed.** A gateway started from a disk from before a delete, and its peers took 2.5 s to reconnect. A new gateway copied its marks meanwhile, and served the deleted file, which the first one refused.

**Cause.** A gateway withheld its marks only after a peer had shown its disk to be old.

**Fix.** It offers a mark only if it has loaded the shard since its start, or the peers' quorum has confirmed its disk. The second kind has its own field, and replaces only a missing or old mark, so that two restarted gateways do not exempt each other from later records.

**Tests.** `TestNewGatewayTakesNoMarkOfUnconfirmedDisk` and `TestConfirmedDiskServesAndOffersItsMarks`.

**Cost.** While a shard has no leader and every other gateway has restarted, a new one reads it only after the peers have confirmed one of those.
