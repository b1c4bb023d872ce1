# A restore repeated an expulsion that was undone after the backup

**Found by** a model tester of the operator's tools.

**How it showed.** After `revoke peer`, `backup`, `readmit peer` and `restore`, the peer exited as revoked, and a file of which it was the only online holder answered 503. `restore` reported nothing.

**Cause.** A merge of directories ends no expulsion, so `restore` ignored the gateways' higher readmission counts.

**Rejected.** Taking the higher count can undo a revocation. If a rollback loses a readmission while the gateways are down, and the peer is expelled again before the backup, the gateways have
the same higher count and version as after a later readmission.

**Fix.** A backup records the instance IDs of the gateways that have its directory. A higher count in one of those processes followed the backup. `restore` then ends the expulsion, if every gateway answers and none has it.
It logs each expulsion that stays.

**Tests.** `TestRestoreRepeatsReadmission` and, for the rejected rule's case, `TestRestoreIgnoresReadmissionOfLostHistory`, in `internal/e2e/rollback`.

**Cost.** One field in the backup's header. If the directory has an expulsion, a silent gateway adds 3 s to `backup` and 6 s to `restore`.

**What remains.** If every gateway has restarted since the backup, one does not answer, or an earlier release took the backup, `readmit` must be repeated (`TestRestoreRepeatsReadmissionAfterGatewayRestart`, an expected failure).
A full fix needs a unique ID for each expulsion, in the root group's log and the peers' records. That was not tried.
