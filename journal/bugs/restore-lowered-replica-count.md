# A restore on one coordinator left one replica of each shard for good

**Found by** a model tester, on real processes.

**Symptom.** Two of three coordinators were lost. After `restore` on the survivor and two `coordinators add`, each group had one voter, so stopping any coordinator made its shards unavailable. No output said so.

**Cause.** `restore` lowers the replica count to fit its coordinators, and stored only the lower count.

**Fix.** The directory keeps the former count unless `--replicas` chose the lower one. Each assignment of the groups raises the setting toward it, as far as the coordinators allow, and adds the voters.

**Cost.** One field of the directory, at catalog version 5. A count that an earlier release has lowered stays until `restore --replicas`.

**Tests.** `TestAddedCoordinatorsRaiseReplicaCountThatRestoreLowered` fails without the fix. `TestAddedCoordinatorsKeepChosenReplicaCount` covers the flag.
