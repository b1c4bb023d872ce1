# One surplus copy can cause two removals (open)

**Found by** a model, with seed 15 of `make check` on an overloaded machine.

**Symptom.** At a limit of 3, a return made a fourth copy. One holder removed its copy and was killed 1.3 s later. A second holder then removed its own, which left two.

**Cause.** Until the leader has recorded a removal, an unreachable holder keeps its slot. The file then still has an excess, and `trimJob` evicts a reachable copy. That the run's first removal was
unrecorded is inferred; a simulation that loses the answer gives the same result.

**Not fixed, and no fix was attempted.** The leader cannot tell this from a holder that stopped just before its removal. There the file has four copies, and waiting would keep it over the limit until that holder returns or expires.
So one of the two cases breaks a promise, and the design puts the limit before `floor`. Each removal still needs a verified copy elsewhere.

**Test.** `TestUnconfirmedRemovalOfSurplusCopyCausesNoSecondOne` in `internal/shardleader`, an expected failure. The checker reports the case as `no-deletion`.
