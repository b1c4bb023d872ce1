# A gateway without peers turned the other's restart into repairs

**Found by** a model tester, who dropped the peers' packets to one of two gateways.

**Symptom.** The working gateway restarted, and files were copied although no peer had stopped.

**Cause.** The empty gateway was settled and lacked every peer. That had no effect while no peer was online, but made all others offline as soon as the first reached the restarted gateway.

**Fix.** No peer is offline unless some settled gateway lists a peer.

**Tests.** `TestGatewayWithoutPeersProvesNoAbsence`; the model of `TestViewMatchesModel` has the new rule.

**Cost.** In that case departures are noticed when the restarted gateway has settled, after about four heartbeat intervals.
