# A passing read error made a forgotten file answer 404

**Found by** a model tester of the operator's tools. The only holder's reads failed with `EIO` for a few seconds. The second `recover` exited with 0, and the file answered 404 although its copy was intact.

**Cause.** The peer marks a copy as damaged at the first repetition of a failed read. Its listing and inventory then omit the copy, so `recover` and the leader took the peer for inventoried.

**Fix.** While a pack repeats a failed read, its listing and the inventory are marked as incomplete, and the peer stays awaited. `recover` also asks after a read that found damage, because the mark can follow the listing. A lying peer gains nothing: it could already stay awaited by not answering.

**Rejected.** Awaiting every peer with a damaged, unrecorded copy. One upload that a power loss truncated would keep the recovery open for good.

**Tests.** `TestForgottenFileWithReadErrorIsNotAbsent`, `TestListingsAreIncompleteWhileFailedReadIsRepeated`.

**Cost.** A bad sector keeps its peer awaited for about 45 minutes.

## After a restart

**Cause.** A pack does not store why a copy is marked, and a restart or a reload of the pack forgot the pending repetitions.

**Fix.** A load treats each marked copy as unreadable, unless the file is too short for it. An intact one returns to the inventory, a checksum mismatch ends the wait at once, and an I/O error is repeated as before. The format is unchanged.

**Tests.** `TestReadErrorOutlastsRestart`, `TestReadErrorOutlastsReload`, `TestFailedReadIsRepeatedAfterRestart`, `TestListingsOfDamagedCopyAreCompleteAfterOneRead`, `TestForgottenFileThatWasMarkedBeforeRestartIsNotAbsent`.

**Cost.** Each start reads the marked copies up to their first damaged chunk, which delays the peer's other maintenance, and causes one more inventory. The 45 minutes of a bad sector start again, so a peer that never runs that long stays awaited while it has the copy.

**Fixed [later](../after-accepted-loss.md).** After the last repetition the copy counts as damaged until a scrub or a restart verifies it, and the recovery can end meanwhile. An unbounded wait would let one bad sector keep the recovery open. A peer of an earlier release sets no mark.
