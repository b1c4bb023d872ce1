# A revocation returned when the servers that had it were gone

**Found by** model testers of the fixes for [revocations](revoked-credential.md) and [restores](lost-directory.md).

**How it showed.** A revoked token worked again after a restore with empty gateway disks, and on a gateway with an old disk that reached only a coordinator which had missed the revocation.

**Cause.** Only servers kept revocations.

**Fix.** [Peers keep them too](gateway-restart-without-servers.md), and `credentials revoke` waits until each gateway has offered the revocation to its peers. A gateway passes what it learns from a peer on to the root group.
In those two cases it accepts no credential before three peers have answered, or 6 s have passed since its start.

**Tests.** `TestRestoreKeepsRevocationThatNoGatewayHas` in `internal/e2e/rollback`, and `TestOldDiskAndStaleCoordinatorKeepRevocation` in `internal/e2e/revocations`.

**Cost.** That wait, and up to 4 s more for `credentials revoke` if a peer is silent.

**Earlier catalog versions.** A credential that an earlier release revoked is merely absent from the directory, and only `restore` inferred that revocation, from the gateways that answered it. The restored directory now lists the backup's
version and credentials, so a gateway that returns later infers it too (`TestLateGatewayKeepsRevocationOfEarlierCatalogVersion`).

**What remains.** The credential works until a peer or gateway that has the revocation connects. Peers have no record of one from an earlier catalog version, and a gateway must be upgraded before it reaches the restored cluster.
