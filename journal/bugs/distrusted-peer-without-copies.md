# A distrusted peer without copies delays a repair

**Found by** the random fault simulation with restarts and failing holders. Seed 322 fails in about a third of its runs: 12 of 40 at `2a4a1db`, and 16 of 40 at `dec258d`.

**Cause.** A peer fails reads for 27 s and is distrusted. Its last copy is evicted, so it can pass no audit, and only the hourly halving of its score ends the distrust. By the code, that takes three hours.
Every other online peer is full, slow or refusing, so a file stays below `floor` meanwhile.

**Fix.** When a due repair has no other destination, a distrusted or slow peer without copies gets one file. The copy is recorded, and every leader of that coordinator trusts the peer again, only
after all of it was read back. Sending the whole repair, or restoring trust after a timeout, would give many copies to a peer that discards them. Such a peer costs at most six files in 20 minutes.

**Tests.** `TestDistrustedPeerWithoutCopiesDelaysNoRepair` and `TestPeerThatFailsItsProbesStaysDistrustedAndCostsFewCopies`. Seed 322 is now a regression seed, and passed 40 of 40 runs.
