# Repairs abandoned destinations that no other would beat

**Found by** a model tester of the fix for [slow destinations](slow-repair-destination.md), which caused both cases.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The only destination with room was abandoned three times. The repair took 451 s instead of 60 s. | A peer whose quota was smaller than the file counted as an alternative. | An alternative must pass the policy's test of capacity. |
| Behind a gateway with 12 Mbit/s, holders sent 134 MB for 96 MB of repair. | The wait for the gateway's own uplink counted against each destination, and each job was judged alone. | Time in which the gateway also copies to another peer does not count, and the jobs of one destination count together. |

**Failed attempts.** Keeping a destination only if other slow ones took most of the gateway's traffic passed a simulation, but real holders still sent 181 MB. Without the sum, 4 of 7 runs failed: a destination with many repairs gave each under 2 Mbit/s.

**Tests.** `TestRepairKeepsSlowDestinationIfNoOtherHasCapacity`, `TestDestinationsThatShareUplinkAreKept`, `TestDestinationOfSeveralJobsIsJudgedByTheirSum`.

**Comparing rates.** That fix kept every slow destination of a gateway that copied to several peers. The shared time now counts if other destinations took 1 MiB at four times the rate (`TestSlowDestinationBesideAnotherIsAbandoned`).
A rate covers only the time in which parts are in flight to that peer, so a brief transfer or one from a slow source is evidence too. The first version omitted a part that was read just before the 30 s, and once in 20 simulations abandoned a destination at a ratio of 3.

Measured on real processes on one machine, with 24 peers behind rate-limiting proxies and six to eight repairs of 12 MiB. Each cell has three runs, which ran at the same time.

| Case | Before | After |
| --- | --- | --- |
| One destination has 1 Mbit/s, and the sources 8 Mbit/s: time until all files are repaired | 121, 121 and 219 s | 43, 44 and 76 s |
| The same: MiB read in vain | 0, 0 and 1 | 4, 4 and 16 |
| All destinations share 8 Mbit/s: MiB read in vain | 0 in each | 0 in each |

**Cost.** A slow destination is kept while all of the gateway's others are slow too.
By the code, clients' traffic that saturates the uplink can still cause up to three abandonments of a lone repair.
