# A read overload made healthy peers fail their audits

**Found by** a model tester of the core, with 4,000 readers of one video on four holders with 2 Mbit/s uplinks.

**Symptom.** After three minutes all four holders were distrusted. The video counted as unreachable, and repairs made 40 copies of photos that nobody read.

**Cause.** A peer refuses reads above 1,024 requests on a link, or 64 MiB in its queue. The gateway reported that like any other failure. Besides failing an audit,
a refusal made an inventory count as false, which permits the eviction of a slot as empty. It also postponed the recheck of a copy to the next
periodic inventory, and could count as a refusal by a repair's destination.

**Fix.** The gateway reports whether all failures of a batch were such refusals, and whether the source returned an authentic chunk for a client in the last minute.
The leader treats the refusal like a timeout. A peer that served no client is audited about every 30 s, and its refusals are failures after 60 in a row.
That count outlasts offline periods. An audit that passes or waits, or a served chunk, resets it.

| Rejected | Reason |
| --- | --- |
| Ignore every refusal | A peer that always refuses would count toward `floor` for ever. |
| Ignore refusals only for a time | A longer overload would start the same repairs. |
| Ignore them only while the peer serves the gateway | Its queue may be full of another gateway's reads. |

**Cost.** Two fields in `CopyFilesResponse`. A peer that refuses every read counts for about 35 minutes, instead of 3.

**Second fix.** A peer that served only other gateways' clients was still distrusted. From the 30th refusal on, the leader asks every gateway (`TestOverloadedPeerThatServesOtherGatewaysStaysTrusted`).
Reserving admission for audits on the peer was not built, because released peers would lack it.

**Limits.** A new leader starts the count again. An eviction still prefers a copy that it
could not read back, whatever the reason, once it has verified another.

**Tests.** `TestOverloadedPeerThatServesClientsStaysTrusted`, `TestOverloadedPeerThatPassesSomeAuditsStaysTrusted`, `TestOverloadedPeerThatServesNothingStopsCounting`,
`TestOverloadedPeerHasNoFalseInventory`, `TestOverloadedPeerHasItsCopyRecheckedAfterwards`, `TestCopyReportsOverloadedSource`.
