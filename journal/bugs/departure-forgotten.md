# A departed peer counted as a copy while its home gateways were dead

**Found by** a model tester, who confirmed an admitted limit on real processes.

**Symptom.** With two of three gateways dead, a file with two reachable copies was not repaired. A holder that had left was `unknown`, and so counted toward `floor`.

**Cause.** Only a peer's two home gateways could show it as offline. A departure that a third gateway reported, or that the homes had reported before they died, was ignored.

**Fix.** The view remembers that a settled gateway reported the end of a peer's last link, until some gateway lists the peer again. The report is withdrawn if its
gateway is lost within 2 s, because a gateway that stops also closes its links. A second tester showed that this restarted the repair storm after resets, which end
links over a whole heartbeat interval. A gateway that starts to suspect its network therefore withdraws the reports of two intervals (`TestGatewayThatSuspectsItsNetworkWithdrawsDepartures`).

**Still possible.** A peer that leaves together with both its homes, or whose departure a restarted coordinator did not see, is `unknown` [for 10 minutes](peer-vanishes-with-home-gateways.md).

**Tests.** `TestDepartureOutlastsLossOfHomeGateways`; the model of `TestViewMatchesModel` has the new rule.

**Cost.** A departed peer that returns only to gateways which the coordinators cannot reach stays `departed`, and can cause a repair or expire.
