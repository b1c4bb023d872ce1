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

## The removal of deleted content

**Symptom.** That request had no token. A model reviewer delayed one in the simulation until the content had been uploaded again and all the new holders had left. The leader removed the other earlier holders' bytes
on the evidence of the delayed request's holder, and the request then removed the last reachable ones. It was not reproduced on real processes.

**Fix.** Every request for dead generations has a token. The leader gets it, confirms its leadership, and then checks whether the content is live. A revocation before the token follows the new upload's commit, so the check
finds that upload. A later revocation voids the token.

**Rejected, by argument.** If dead generations justified no removal, the excess that [they once caused](evicted-copies-stay-over-limit.md) would return. A peer could refuse requests without a token after a revocation, but would have to remember that across restarts.

**Test.** `TestDelayedRemovalOfDeletedContentKeepsLastBytes` fails without the fix. Its token has expired, so no test depends on the order of the three steps.

**Cost.** Each request that removes deleted files from a holder needs one more call to that holder, and a confirmation of the leadership. That was not measured. A peer that gets the request over 20 s late refuses it, and the leader sends another.

**What remains.** Requests of an earlier release's leader have no token. Neither has the request with which `recover` removes an unrecorded generation.
