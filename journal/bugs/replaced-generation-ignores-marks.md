# `recover` removed every copy of an acknowledged file although three holders had its mark

**Found by** a model tester of `recover`, with real processes.

**Symptom.** A lost history deleted a file, uploaded it again and deleted it again. After a restore, an upload confirmed the first generation on three holders, which stored the mark.
After a second restore, `recover` saw only an unmarked copy of the first generation and two copies of the second. The next run, with every peer online, exited with 0 and left no copy.

**Cause.** `recoverFile` killed the replaced generation with the final number, as after a client's delete, so no mark could reopen it. The later generation got no mark, and its old MAC deleted it.

**Fix.** The replaced generation's delete follows only the acknowledgement that the shard knows. A returning peer's later mark reopens it, and `recover` decides again.

`recoverFile` also ignored the mark that an earlier run had recorded with an unconfirmed copy. It then replaced that generation, or recovered it without the mark, so an older tombstone made the file absent.
Both now use the higher of the listed and the recorded mark. These two were shown in catalog tests only.

| Other use of `getFinalAcknowledgement` | Why an unseen mark does not matter |
| --- | --- |
| A delete by hash, and a generation below its bound | The client's delete followed every acknowledgement of the lost history. |
| The removal of a last name | A file from before the recorded rollback gets a hash reference instead. |
| A merge, or an upload's replacement of a refused generation | The remaining generation gets this term's number, which no lost history's MAC has. |

**Tests.** `TestMarkedPeersThatReturnUndoReplacementByLaterGeneration` in `internal/e2e/recovery`; `TestMarkReopensGenerationThatLaterOneReplaced`,
`TestLaterGenerationDoesNotReplaceOneWithRecordedMark` and `TestRecoveredFileKeepsMarkOfEarlierRun` in `internal/catalog`.

**Cost.** The leader lists a peer's marks before it removes a replaced generation. A reopened one needs another run of `recover`, and returns even if the later upload and its delete followed the unseen mark.

**Limit.** A run that has never seen the mark still obeys the MAC. The file then stays deleted until a marked holder returns and `recover` runs again.
