# Three leads about restores

**Found by** model testers, as leads without a script. None is a bug.

| Lead | Result | Test |
| --- | --- | --- |
| `restore --accept-loss --dry-run` says "every group has a leader" after a partial restore. | Not reproduced. After a restore that ended with the root group, the dry run lists the sources. It is refused only once a quorum has confirmed a leader of every group. That can precede the end of `restore`, which then only adds voters. | `TestDryRunAfterInterruptedRestoreIsRefusedOnlyIfCatalogServes` |
| `--trust-disk` cannot override a relocation. | True, and kept. The flag replaces missing answers, but a relocation proves that the disks lack applied entries. The store would also refuse the earlier snapshot. An accepted loss passes it, and the reason for the wait now names that command. | `RelocationYieldsOnlyToAcceptedLoss` in `TestRetiredLogs` |
| After a restore, 12 of 14 lost shards went to one survivor. | Not reproduced as a lasting state: with three of six coordinators lost, each survivor ends as the leader of 6 of 18 groups. A lost group starts on its new preferred leader, and those are balanced over all groups, not over the lost ones. So one coordinator can read most of the logs during the restore. | `TestRestoreOnSurvivorsSpreadsGroups` |
