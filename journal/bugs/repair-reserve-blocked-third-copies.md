# The repair reserve left files at two copies beside free space

**Found by** a model tester. Eleven peers were at 95.5% of their quotas, and a twelfth stopped. All 79 of its files stayed at two online copies, although their third copies fitted.

**Cause.** The fix of [nearly-full-peers-refuse-uploads.md](nearly-full-peers-refuse-uploads.md) kept 5% of each peer for last copies without a time limit, even if none needed it.

**Fix.** A volume with two reachable copies leaves only 1%, once 30 s have passed since its holders' departures and since its shard's last transfer of a last copy. The peer enforces that limit too.

**Tests.** `TestFilesAtRiskUseReserveThatNoLastCopyNeeds` and `TestFileWithTwoCopiesIsRepairedOnNearlyFullPeers`. The tester's case repaired all 79 files in three runs of three.

**Cost.** Above 95%, a third copy starts 30 s later than it did without a reserve. A last copy of a later departure, or of another shard that takes over 30 s, may find only 1%.
A peer with a quota under about 27 GB stops accepting before it reaches that 1%.

The timeout made `TestOnlyLastCopyMayUseWholeReserveOfDestination` fail half of its runs, because one tick of the simulation's policy clock outlasts it. That test first accepted either share for the third copy, and so no longer showed that the leader keeps the reserve. It now runs on a policy clock of real speed, and expects one share again.
