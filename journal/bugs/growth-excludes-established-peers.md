# After a growth, only newcomers got copies

**Found by** a model tester of churn. 160 volunteers joined 16 steady ones, and 31 to 156 of 300 new files were unreadable all night.

**Cause.** Empty newcomers lower the mean load at once, which put every earlier peer beyond its load limit and its band's. Even a last copy obeyed those limits.

**Fix.** A peer's load is divided by the growth during its membership, and the limits exclude no peer from a volume at risk.

Weighing the fair share by tenure was rejected without a run: ordinary turnover would raise the stable peers' share for good. The first attempt discounted every holder of a new volume,
and gave the 16 peers 97% of the new copies. Now at most three holders have the discount.

**Tests.** `TestEstablishedPeersShareNewVolumesAfterGrowth` and `TestLastCopyGoesToSteadyPeerBeyondItsLoadLimit`. The tester's case has 0 unreadable files.

**Cost.** None without a growth: for 600 members of `tiered`, `slow` and `bimodal`, on seed 101, a year's repair stays at 5.16, 5.75 and 4.58% a day, and the stable peers' share at 12.5, 12.6 and 14.3%.
After a growth, the earlier peers can get three of a new volume's eight copies.
