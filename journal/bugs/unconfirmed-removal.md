# One surplus copy can cause two removals (open)

**Found by** a model, with seed 15 of `make check` on an overloaded machine.

**Symptom.** At a limit of 3, a return made a fourth copy. One holder removed its copy and was killed 1.3 s later. A second holder then removed its own, which left two.

**Cause.** Until the leader has recorded a removal, an unreachable holder keeps its slot. The file then still has an excess, and `trimJob` evicts a reachable copy. That the run's first removal was
unrecorded is inferred: the leaders' logs show drops and removals for that peer that were still open at the kill. A simulation that loses the answer gives the same result.

**No fix keeps both promises.** The leader cannot tell this from a holder that stopped just before its removal. There the file has four copies, and waiting would keep it over the limit until that holder returns or expires.
So one of the two cases breaks a promise, and the design puts the limit before `floor`. Each removal still needs a verified copy elsewhere.

Another message does not help: the peer removes the bytes either before or after its last one, and can stop between the two. A repair cannot replace the copy either, since it would be a fourth if the peer kept its own.
Only an unrecorded answer matters, because the catalog rejects an eviction once the excess has ended. The file loses one copy for each holder that stops in this way, from a count of `target + spare`.

**Test.** `TestUnconfirmedRemovalOfSurplusCopyCausesNoSecondOne` in `internal/shardleader`, an expected failure. The checker reports the case as `no-deletion`.
