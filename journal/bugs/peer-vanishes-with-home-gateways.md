# A peer that vanished with both home gateways counted as a copy for ever

**Found by** a model developer, while fixing [a related bug](departure-forgotten.md). A model tester then showed it on real processes: a coordinator's restart forgot the departures that a third gateway had reported.

**Symptom.** The peer stayed `unknown` until one of those gateways returned or was removed. Its copies counted toward `floor`, and it never expired.

**Cause.** Only a home gateway, or a report of its departure, could show a peer as offline.

**Fix.** A running peer links to the next gateway when its homes do not answer. So one that no gateway lists is offline once both homes have been lost for 10 minutes and another gateway is settled.
A home that refuses connections has no peers, so 30 s and six heartbeat intervals suffice for it.

The first version also counted the time for which the coordinator was itself cut off. A model tester showed that over a third of the files were copied at the end of such an outage.
Only time with a settled gateway that lists a peer counts now.

**Tests.** `TestPeerThatVanishesWithBothHomeGatewaysBecomesOffline`, `TestLongOutageOfCoordinatorMakesNoPeerOffline`.

**Cost.** If the coordinators cannot reach two gateways that the peers still reach, those gateways' own peers depart after 10 minutes. That is the [long partition](partition-starts-repairs.md).
