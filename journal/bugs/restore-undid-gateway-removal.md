# A restore undid the removal of a gateway, which then served a deleted file

**Found by** a model tester of the operator's tools. A gateway was stopped and removed after a backup, and a file was deleted. After `restore` and `recover`, that gateway started without the catalog,
and served the file from a holder that had been offline.

**Cause.** `restore` only added gateways. The peers' record of the new epoch listed the removed one again, which erased their evidence of its removal.

**Fix.** `restore` omits the gateways that the running ones' latest directory lacks, if that is of the backup's epoch. A directory of another epoch can lack a gateway that was never removed.
A second model tester then undid the removal by restoring the same backup twice. So of a later epoch's directory, `restore` now omits the gateways that its restore source knows and it does not list.
No gateway need run during a restore, so a gateway that no server has confirmed since its start also refuses anonymous reads once the peers show a later epoch, as it did for credentials.

**Tests.** `TestRestoreKeepsRemovalOfGateway`, `TestRepeatedRestoreKeepsRemovalOfGateway` and `TestGatewayFromBeforeRestoreServesNoAnonymousRead`.

**Open.** A restore that no gateway answers registers a removed one again, so deletes await it until it is removed again (`TestRestoreWithoutRunningGatewayKeepsRemoval`).
No fix was tried: a directory that arrives later cannot tell that gateway from one that has since run in the new epoch.
Another model tester showed the same after a restore of a later backup, or of none, in between: the restore source knows only that backup's gateways. No fix was tried for that either (`TestRestoreAfterOtherRestoreKeepsRemoval`).
A gateway that keeps running while it is cut off and removed sees no evidence of that after such a restore. The effect is that of `TestRemovalThatEveryReachablePeerMissed`.

**Cost.** A gateway that was down during a restore serves no anonymous read until it has reached a server.
