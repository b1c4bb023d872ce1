# A distrusted peer without copies delays a repair

**Found by** the random fault simulation with restarts and failing holders. Seed 322 fails in about a third of its runs: 12 of 40 at `2a4a1db`, and 16 of 40 at `dec258d`.

**Cause.** A peer fails reads for 27 s and is distrusted. Its last copy is evicted, so it can pass no audit, and only the hourly halving of its score ends the distrust. By the code, that takes three hours.
Every other online peer is full, slow or refusing, so a file stays below `floor` meanwhile.

**Open.** No fix was tried. A repair could use a distrusted peer as its last resort, but that also sends copies to a peer that discards them.

**Test.** `TestDistrustedPeerWithoutCopiesDelaysNoRepair` runs that seed, and accepts its failure only if that peer is distrusted and has no volume.
