# Old disks of the coordinators unregistered a gateway

**Found by** a model tester, by reading. It was then reproduced on real processes.

**How it showed.** A gateway registered and stopped, and the coordinator started from an earlier disk. A delete answered 204 without that gateway, which later served the file to anonymous readers.

**Cause.** The root group adopted only the revocations of a witness's directory. Lost gateways were merged only after a restore.

**Fix.** If the witness's version is at least the root group's, it is of a lost history, and the root group also registers its gateways. The merge exceeds that version, so a later `gateways remove` lasts.

**Test.** `TestGatewayThatOldDiskLacksIsRegisteredOnce` in `internal/e2e/rollback`.

**Cost.** Deletes by hash wait for that gateway. One that was removed since the rollback can need `gateways remove` once more.

**What remains.** The gateway stays unregistered until a gateway that knows it reports, and also if the root group has exceeded that witness's version by then. A lower version
equals that of a gateway which missed a removal, and a directory keeps no record of removals. The peers' records are not used for this. The effect is the known issue of an unregistered gateway that starts without the catalog.
