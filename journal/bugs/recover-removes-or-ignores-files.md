# `recover` removed or ignored acknowledged files

**Found by** a model tester, on real processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a takedown, a backup, a lift, an upload and a loss, `recover` removed every copy and exited with 0. | The restored takedown counted as a delete of every generation, even of later ones. | Such copies are kept, and reported as `blocked_files`. Repeating the takedown records a delete since the loss, after which they are removed. | `TestRecoverKeepsBlockedFileUntilTakedownIsLiftedOrRepeated` |
| After a restore by the first release and an upgrade, `recover` found "nothing to recover", and late peers' files got 404. | That release recorded the time of a restore, but no rollback. | Catalog version 5 records the restore as a rollback whose recovery has ended. | `TestUpgradeRecordsRestoreOfFirstReleaseAsLoss` |
| `--file-list` omitted a file that an earlier run had recovered by an upload. | Only an adoption recorded the hash. | The commit of such an upload records it too. | `TestFileInVolumeOfAnotherShardIsMoved` |

Letting `recover` run without that record was smaller, but a shard records deletes of unknown content only after a rollback, so `recover` would have undone them.

**Cost.** Blocked content that was uploaded in the lost time stays on the peers, unserved, until the operator decides. In a cluster that the first release restored, the upgrade expires the cursors of the change feed once.
