# A false claim was confirmed by a dead generation's bytes

**Found by** seed 2150 of the random fault simulation, in one of 1,200 runs of new seeds.

**Symptom.** A peer with an earlier upload of a file also listed the live generation. It became a copy on record that failed every proof, so it justified no removal and could not be evicted. The file stayed over the limit.

**Cause.** A claim counted after a read, which names no generation.

**Fix.** If the holder has a dead generation of that content on record, the claim also needs a proof, which names one.

**Test.** `TestClaimOfLiveGenerationIsNotReadFromDeadOne`.

**Cost.** One call for each such file, and one catalog read for each dead generation of a holder that has a claim.
