# A second restore destroyed acknowledged copies that had no mark

**Found by** a model tester with real processes (moved copies), and by models that read the code (the other cases).

**Symptom.** A restore undid a delete, and the file was stored again. After a second restore, `recover` saw only the old tombstones, and the
holders were ordered to remove their copies when they returned.

**Cause.** A [mark](recover-deletes-acknowledged-file.md) protects only the copy on its own peer, and it was sent once, without any requirement.

| The copy had no mark because | Fix | Test in `internal/shardleader` |
| --- | --- | --- |
| It was written or found later | The state machine adds every acknowledged copy that a holder gains to its set `Unmarked`, and an order delivers those marks. | `TestMovedCopiesGetMark` |
| Its holder was offline at the acknowledgement | The leader commits that holder's `Unmarked` before it answers. | `TestHolderThatMissedAcknowledgementGetsMarkFromNextLeader` |
| It moved between the second restore and `recover`, when the catalog knew of no mark | The leader adopts the marks of a copy's sources, and of a peer whose copy it removes. | `TestCopiesMovedBeforeRecoveryGetMarkOfLostHistory` |
| The answer did not wait, or no holder was online | An upload or confirmation needs the mark on three holders with a copy, and a new name on one. Otherwise it gets 503. | `TestAcknowledgementFailsUntilHoldersStoreMark` |

An unmarked copy does not permit the eviction or drop of a marked one (`TestUnmarkedCopyDoesNotReplaceMarkedOne`). So from the answer on, the
catalog never removes the last marked copy. `TestMovedCopyOutlastsSecondRestore` shows the first case with real processes.

**Rejected.** A new generation for each acknowledgement: any term may follow a rollback, so every confirmation after an election would rewrite
every copy. All marks with each inventory: that is a record for each confirmed file and holder every hour.

**Costs.** They apply to files from an earlier term, with or without a rollback. Each upload, confirmation, copy or move waits for a round trip to the
holders, and for 100 ms more if one is silent. A copy or move of a file without a reachable holder gets 503 after 2 s. A holder that misses a mark costs two more Raft commands.
Recording a copy reads its file's record. After a rollback, each repair, eviction and drop lists the marks of its peers.

**Changed test.** `TestTombstonesDoNotDeleteFileAcknowledgedAfterRollback` required that a mark is not awaited before a rollback is detected, which was this bug. It now requires the wait in both cases.
