# `revoke peer` expelled a forgotten file's only holder without `--confirm`

**Found by** a model tester of the operator's tools.

**Cause.** The check counted only files on record.

**Fix.** Until a recovery has ended, the unrecorded copies of the peer's last inventory count too.

**Test.** `TestRevokingOnlyHolderOfForgottenFileNeedsConfirmation`.

**Cost.** Such a peer needs `--confirm` even if others have those files. One that the leader has yet to inventory is not covered.
