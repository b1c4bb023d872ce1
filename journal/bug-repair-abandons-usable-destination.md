# Repairs abandoned destinations that no other would beat

**Found by** a model tester of the fix for [slow destinations](bug-slow-repair-destination.md), which caused both cases.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The only destination with room was abandoned three times. The repair took 451 s instead of 60 s. | A peer whose quota was smaller than the file counted as an alternative. | An alternative must pass the policy's test of capacity. |
| Behind a gateway with 12 Mbit/s, holders sent 134 MB for 96 MB of repair. | The wait for the gateway's own uplink counted against each destination, and each job was judged alone. | Time in which the gateway also copies to another peer does not count, and the jobs of one destination count together. |

**Failed attempts.** Keeping a destination only if other slow ones took most of the gateway's traffic passed a simulation, but real holders still sent 181 MB. Without the sum, 4 of 7 runs failed: a destination with many repairs gave each under 2 Mbit/s.

**Tests.** `TestRepairKeepsSlowDestinationIfNoOtherHasCapacity`, `TestDestinationsThatShareUplinkAreKept`, `TestDestinationOfSeveralJobsIsJudgedByTheirSum`.

**Cost.** While a gateway copies to several peers, a slow one is kept, as in earlier releases (`TestSlowDestinationBesideAnotherIsAbandoned`, an expected failure).
By the code, clients' traffic that saturates the uplink can still cause up to three abandonments of a lone repair.
