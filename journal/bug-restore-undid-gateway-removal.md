# A restore undid the removal of a gateway, which then served a deleted file

**Found by** a model tester of the operator's tools. A gateway was stopped and removed after a backup, and a file was deleted. After `restore` and `recover`, that gateway started without the catalog,
and served the file from a holder that had been offline.

**Cause.** `restore` only added gateways. The peers' record of the new epoch listed the removed one again, which erased their evidence of its removal.

**Fix.** `restore` omits the gateways that the running ones' latest directory lacks, if that is of the backup's epoch. A directory of another epoch can lack a gateway that was never removed.

**Test.** `TestRestoreKeepsRemovalOfGateway`.

**Cost.** None.
