# Repair watched a file's last copy leave

**Found by** a model tester, on real processes.

**How it showed.** Eight holders that were always online, apart from a weekly restart, left for good 30 minutes apart. With 24 idle peers online nothing was copied, and 20 of 20 files were lost.

**Cause.** Whether a volume at risk waited depended only on a forecast, for up to 12 hours. The restarts had taught it that each absence ends within minutes, and it kept that belief for hours.
It also took the last holder's departure for one more restart: the cost of waiting had no term for a loss.

**Fix.** Two bounds use only observed absences (`policy/wait.go`). One reachable copy is copied at once. Two wait only while `floor` holders are reachable or in an absence that is ordinary for them,
which is up to 1.5 times the peer's second-longest. Within those bounds, the forecast expects no return from a longer absence, and prices a loss as ten years of unreachable time.

**Rejected.** A wait of some minutes at one copy: a second holder that connects for a moment would start it again each time. A peer's longest absence: one holiday would make every absence ordinary for months.

**Tests.** `TestDeparturesOfSteadyHoldersStartRepair`, `TestTwoCopiesWaitOnlyWhileAbsencesAreOrdinary` and `TestWaitingCostIncludesLoss`.
`TestPlanRepairsWeighsLengthOfGap` required a last copy to wait, and now makes the same comparison with two copies.

**Cost.** See [the safety rules](../repair-safety-rules.md). `fsck` now reports every file with one reachable copy as `below_floor`.
