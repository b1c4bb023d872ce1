# `revoke peer` expelled a forgotten file's only holder without `--confirm`

**Found by** a model tester of the operator's tools.

**Cause.** The check counted only files on record. A first fix added unrecorded copies until the recovery had ended. Another model tester found that it ends with the last inventory, although `recover` still reports an unconfirmed file. A third found that a second run of `recover` replaced the recorded holders of such a file with those that were online.

**Fix.** The unrecorded copies of the peer's last inventory always count. So do the unconfirmed copies that `recover` has recorded, which outlast an election. Each run adds its holders to the record, and the run that records the file keeps them all; a fourth tester found that missing.

**Tests.** `TestRevokingOnlyHolderOfForgottenFileNeedsConfirmation`, `TestRevokingOnlyHolderOfUnconfirmedFileNeedsConfirmation`, `TestUnconfirmedFileDependsOnHolderThatLeaderHasNotSeen`, `TestSecondRecoveryKeepsHoldersOfUnconfirmedFile`, `TestRecoveredFileKeepsHolderOfEarlierRun`.

**Cost.** Such a peer needs `--confirm` even if others have those files, or its inventory is false. One that neither `recover` nor the current leader has inventoried is not covered.
