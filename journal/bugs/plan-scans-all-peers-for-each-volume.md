# One plan took 22 to 35 s when few peers had room

A model tester planned 5,000 due volumes for 17,000 online peers, of which 20 had room. The leader holds the uploads' mutex during a plan, and then planned nothing, not even a last copy, for ten times as long.

**Cause.** A search whose sample finds nobody scans all peers. Once the 20 were busy, each volume did that twice for each level of diversity.

**Options.** A prototype remembered that all peers with room were busy, and took 0.2 to 0.35 s. It covers that one reason for a failing sample; overloaded peers, a small zone and siblings are others. The fix bounds the kind:

- If a probe of 16 peers finds that under half have room, the plan ranks the peers by room once, and searches sample only those that fit. That also makes the sample as good as in an empty cluster.
- A plan ends after 250,000 scored peers. Its blocked volumes then wait 10 s, so the next plans reach the rest.
- A leader passes about 4,096 volumes to a plan, the most urgent first.
- The pause after a plan applies to its most urgent volumes and to less urgent ones. A routine plan no longer delays a last copy.

`BenchmarkPlanWithFewDestinations` has 18 combinations of 0 to 17,000 peers with room and 1 to 4 holders. With a limit of 500,000 scores they took 8 to 290 ms on a machine with a load of 80, so the limit was halved.

That was not all. `BenchmarkLeaderPlan` times a leader's whole plan, with 30,000 mock peers and 50,000 due volumes, and showed 0.92 s: with one distrusted peer, the leader itself scanned all peers for each blocked volume. It now uses the planner's ranking. The longest plan of 12 combinations took 0.21 s, on a busy machine.

**Tests.** `TestPlanWithFewDestinationsScoresOnlyThose` and `TestTruncatedPlansReachVolumeBehindBlockedOnes` count scores, not time.
