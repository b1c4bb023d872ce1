# Cold starts misjudged unapplied changes of stores

**Found by** `TestSimulation`, in seeds from 1,020,000 that had not run before. None was shown on real processes.

| Seed | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 1178357 | **Applied entries were lost**, and a store reported the conflict. | An old store was destroyed during a change, and a forced change then bypassed the new store too. All voters went back to disks of that moment, with the destruction confirmed. The new store had its log, so nobody looked for successors. | Every possible store must answer if either set of a change has lost its logs. |
| 1173373 | **Applied entries were lost**, likewise. | Voters on old disks recovered from a snapshot. Before it had applied the later changes of stores, the leader filled an emptied, retired store that was chosen again, with a state that named it as the only store. The voters then went back once more, and reached only that store. | A store that only the applied or an earlier pending configuration has gets no snapshot. A first version also withheld entries, which blocked a forced change in seed 1151027. If such a store is empty and all current ones are destroyed, the group still needs a further store. |
| 1156300 | Cold starts repeated for ever. | Only a retired store had the entry of a forced change. It answered the survey, but was not fenced, so the check after the fence asked for the stores before that change. | The stores of each such entry are fenced too. |
| 1073777 | The group waited for an operator. | The first store was destroyed. A voter had applied the entry that named it, but the winning log's voter had not. | A voter's applied entry shows that no cold start has discarded it. |

Seed 1157174 failed through an error of the simulation's last phase, which blocked one of two voters while the group was still growing after a restore. It now waits until the membership has settled.

With all four fixes, the 128,000 seeds from 1,150,000 pass. Two losses in about 200,000 new seeds suggest that rarer ones remain, most likely among changes of stores that meet old disks.

**Tests.** The mutations "destroyed old stores have no successors" and "a retired store is filled with a state that names it", `TestSimulationOfUnappliedStoreReplacements`, `TestUnfillableStoreGetsEntriesButNoSnapshot` and `TestAppliedFirstStoresNeedNoEarlierConfiguration`.
