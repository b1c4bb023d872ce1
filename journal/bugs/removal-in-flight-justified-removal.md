# Bytes with a removal in flight justified another removal

**Found by** a model tester, by reading. The simulation then lost the file. It was not reproduced on real processes.

**Symptom.** Two copies are evicted on the evidence of a third, and their requests are delayed. The recorded copies are then lost. The leader removes the higher peer ID's bytes, because it has just read the lower one's,
and the first request then removes those.

**Cause.** [Evicted bytes count as evidence](evicted-copies-stay-over-limit.md), but a request for them stays valid for the 20 s of its fencing token. The fixed order of peer IDs covers only requests that rely on such bytes.

**Fix.** After the guard has the token of the holder that loses its bytes, the other holder revokes its own tokens for the volume, waits for its removals in progress, and lists its files again. Only those count.
A later request for them is decided afterwards, on evidence of its own.

**Rejected.** The leader could wait until its unconfirmed requests have expired. It knows nothing of a deposed leader's, and the wait would lengthen an excess after each election.

**Tests.** `TestBytesWithRemovalInFlightJustifyNoRemoval` and `TestRemovalWithRevokedTokenIsRefused`.

**Cost.** Two calls for each such removal, and two fields in the protocol. A peer of the third or fourth release revokes nothing, so its evicted bytes justify no removal, and the excess lasts until a recorded copy is reachable.

**What remains.** The removal of deleted content has no token. If it is delayed until that content has been uploaded again and all the new holders have left, its bytes can still be taken for evidence.
