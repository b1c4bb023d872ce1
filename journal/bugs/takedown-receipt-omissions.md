# A takedown's receipt omitted an aborted upload, and changed its completion time

**Found by** two model testers, on real processes. Both causes were unreleased fixes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A takedown aborted an unfinished upload whose parts together were its content, and listed no name for it. | The gateway sent a plain abort. | The abort names the blocked file, and the same command records each part as a removed name. |
| After an accepted loss, `completed_at` was the time of the restore. | The restart under the next number cleared it. | An inherited takedown keeps the time. A client's repetition after the loss can remove more, and so gets a new one. |

**Tests.** `TestTakedownAbortsOnlyUploadsWhosePartsAreItsContent` and `TestRestoredTakedownKeepsItsCompletionTime` fail without the fixes. `TestTakedownRemovesEveryNameAndBlocksEveryRouteUntilLifted` had required the omission, and now requires the two parts.

**Cost.** One record for each part. A dry run reads no parts, so it does not list these. A takedown that is pending again after a loss shows its earlier `completed_at`.
