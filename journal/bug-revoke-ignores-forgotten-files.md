# `revoke peer` expelled a forgotten file's only holder without `--confirm`

**Found by** a model tester of the operator's tools.

**Cause.** The check counted only files on record.

**Fix.** Until a recovery has ended, the unrecorded copies of the peer's last inventory count too.

**Test.** `TestRevokingOnlyHolderOfForgottenFileNeedsConfirmation`.

**Cost.** Such a peer needs `--confirm` even if others have those files. One that the leader has yet to inventory is not covered.

**Still open.** A model tester of the operator's tools found that the check ends with the last inventory, although `recover` still reports an unconfirmed file: `CountDependentFiles` adds unrecorded copies only while `MayLackFiles` is set. No fix was tried. Left to try: count them while the shard has unconfirmed files too. `TestRevokingOnlyHolderOfUnconfirmedFileNeedsConfirmation` shows it, and is marked as expected to fail.
