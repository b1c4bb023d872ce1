# A retention blocked every leave from a volume with an interrupted upload

**Found by** a model tester of [the retention](late-witness.md), which caused it.

**How it showed.** The coordinators crashed under upload load, and restarted while one of three gateways was down. For up to 24 hours no holder of a volume that had been open could leave.

**Cause.** A release waited until its volume had no pending upload. The retention keeps such uploads, because a lost history may have acknowledged them.

**Fix.** A release no longer waits for a retained upload that nobody renews. Both the decision of a drop and its order list the holder's pack, and read each such upload that it has back from two other holders that stay.
Two is what `recover` needs by default, if a late witness then shows a rollback. If fewer have it, the leader first copies it to holders that have its slot, as the upload would have.

**Rejected.** Committing the upload under a reference without a name, so that repair moves it. A commit stores marks on the holders, which would outrank a delete in the lost history, and makes a refused upload readable.

**Tests.** `TestLeaveKeepsTwoCopiesOfRetainedUpload`, `TestLastHolderOfRetainedUploadLeaves` and `TestHolderWithoutCopyOfRetainedUploadLeaves` in `internal/shardleader`.

**Cost.** Such a drop reads the interrupted uploads four times. If the lost history acknowledged one, it can have two copies until `recover` has run.

**What remains.** No further peer gets a slot of a pending upload, so a leave waits while fewer than two of the volume's other holders are online and can take it (`TestAllHoldersOfRetainedUploadLeave`).
The leave says why, and `gateways remove` ends the wait. Letting it go on could lose an acknowledged file. Adding a holder is possible, and was not attempted: staging and activation take live files only, and the wait risks no data.
