# Evicted copies and dead generations stayed over the limit, and blocked uploads

**Found by** seeds 67, 92 and 197 of the random fault simulation, each in about one of ten runs or fewer. The oracle first got three exemptions, which are gone.

**Symptom.** Two returning copies were evicted on the evidence of a third, whose peer then left, and both stayed. Returning copies of an earlier upload all stayed while no copy of the latest was reachable.
Their slots were evicted as empty, so they could be neither freed nor written, and uploads of that content got 503.

**Cause.** The guard took evidence only from copies on record. Evicted copies and dead generations are readable, but justified no removal. The choice of an eviction took a dead generation's slot for empty.

**Fix.** Without a recorded copy, such bytes justify the removal of an evicted slot's on a higher peer ID. They are read back for each request, and a proof names the generation that the peer has.
An eviction takes an empty slot before a dead generation's, and spares the one whose bytes the guard would keep.

**Rejected.** Revoking the eviction, like a drop, is simpler to state. But peers apply a delayed surplus removal under any placement number, so an earlier leader could still remove a copy on which the next one relies.
Choosing the best of the holders each time lets two leaders choose differently, and remove both. A fixed order needs no record, and no change of the peers.

**Tests.** `TestOnlyOneEvictedCopyStaysAfterOtherHoldersLeave`, `TestReturningDeadGenerationsFitCopyLimit` and `TestUploadSucceedsBesideEvictedDeadGenerations` were expected failures. `uncountedbytes_test.go` adds the order of return, damage and a slow uplink.

**Cost.** One read-back for each such removal. An eviction reads the catalog's record of each dead generation of an online holder.

**What remains.** Unreadable bytes on a lower peer ID stay beside the intact ones until a recorded copy is reachable. A request that was justified by a recorded copy can still arrive
up to 20 s after that copy's holder has left, as for every removal.
