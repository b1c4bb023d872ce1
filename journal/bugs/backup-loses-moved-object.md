# A backup during a move had neither name

**Found by** a model tester of the operator's tools, with one coordinator 40 ms away.

**Symptom.** After a restore, 2 to 5 of 1,500 objects had neither their old nor their new name. `recover` and `fsck --names` exited with 0.

**Cause.** Each shard fixed its view at its own instant: the destination's before the copy, the source's after the delete.

**Fix.** A shard withholds its answers about names from before its view is fixed until `backup` has all views and releases it. A change
that one view lacks has then caused nothing in another. The release fails after an election or after 3 s, and `backup` starts again, up to four times.
A second pass over the names was rejected: it doubles the work, and a second move defeats it.

**Tests.** `TestViewsOfBackupHaveOneNameOfMovedObject` in `internal/e2e/recovery` and `exportviews_test.go` in `internal/operator` fail without the fix.
`TestBackupsDuringMovesHaveOneNameOfEachObject` runs both sides together, but on loopback it passed before the fix too.

**Cost.** Uploads and uncached reads by name pause for about two round trips between the command and the farthest leader, and for at most 3 s in each attempt.
Coordinators of earlier releases do not pause, and `backup` warns of that.
