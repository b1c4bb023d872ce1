# An accepted loss chose the wrong history

**Found by** a model tester, on real processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Old disks or a retired store won against a later backup, so a revoked token worked again. | Histories were compared by counts of changes. A fork can have more, and invitations count as none. | A backup records each group's position and ballots. The highest log wins only if it contains each other one, and otherwise the command exits with 6. | `TestContainsHistory`, `TestDivergedDisksAndLaterBackupNeedChoice`, `TestLaterBackupIsPreferredToOldDisk` |
| Each shard lost its last acknowledged change. | Only a replica's applied state was read, which is not synced. | The command replays the replica's whole log. | `TestCrashAtEachStepOfAcceptedLossLosesNoName` |
| Running standalone stores were not found from a gateway or a backup. | Only logs and coordinators named them. | The directory lists them. | `TestRestoreFindsStandaloneStoreThroughGateway` |
| In a mix of the backup and a store, moved objects had neither name, and uploads succeeded in a bucket that did not exist. | Each group was chosen alone. | A mix needs a choice, and lists the backup's names that it lacks. Shard 0 gets each bucket that any shard has active. | `TestMixedHistoriesNeedChoiceAndListAbsentNames` |
| `--only-from ADDRESS` started the groups that this server lacked empty. | It discarded every other source. | It is a list of preferences. | The same |

Ballots decide, and not the chain's hashes, because two sources rarely share a stored entry: a backup has none, and logs are compacted. Two forks draw the same ballot with a probability of 1 in 32,768.

**Cost.** A backup of an earlier release needs `--only-from` if any server has a history. A coordinator's history is now copied through `TMPDIR`, as a store's is.

**Not fixed.** Entries have no times, so the last known time of a coordinator's history is still that of its last observation of the peers.
[Lost moves](accepted-loss-loses-both-names.md) were fixed later.
