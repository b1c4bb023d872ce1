# Several evicted copies stayed over the limit

**Found by** seed 67 of the random fault simulation, in one of about ten runs.

**Symptom.** Two expired holders returned, and both copies were evicted on the evidence of a third, whose peer left 36 ms before that commit. The file then had six copies at a limit of five, of which only those two were reachable.

**Cause.** The guard takes evidence only from an active holder's current connection. An evicted copy justifies no other's removal, so both stay, although promise 3 needs only one.

**Not fixed.** A fix must let one evicted copy justify the others, and never be removed on their evidence. That changes the guard of every removal, so it needs a long run of the simulation first. No data is at risk meanwhile.

**Test.** `TestOnlyOneEvictedCopyStaysAfterOtherHoldersLeave`, an expected failure. The oracle tolerates a returning copy while no counted copy is reachable and another was lost or left since its return. That exemption must go with the bug.
