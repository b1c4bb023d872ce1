# A revocation returned when the servers that had it were gone

**Found by** model testers of the fixes for [revocations](bug-revoked-credential.md) and [restores](bug-lost-directory.md).

**How it showed.** A revoked token worked again after a restore with empty gateway disks, and on a gateway with an old disk that reached only a coordinator which had missed the revocation.

**Cause.** Only servers kept revocations.

**Fix.** [Peers keep them too](bug-gateway-restart-without-servers.md), and `credentials revoke` waits until each gateway has offered the revocation to its peers. A gateway passes what it learns from a peer on to the root group.
In those two cases it accepts no credential before three peers have answered, or 6 s have passed since its start.

**Tests.** `TestRestoreKeepsRevocationThatNoGatewayHas` in `internal/e2e/rollback`, and `TestOldDiskAndStaleCoordinatorKeepRevocation` in `internal/e2e/revocations`.

**Cost.** That wait, and up to 4 s more for `credentials revoke` if a peer is silent.

**What remains.** The credential works until a peer that has the revocation connects. A credential that an earlier release revoked is merely absent from the directory, so peers get no record of it. Only `restore` can infer
that revocation, by comparing a gateway's directory with the backup's (`TestLateGatewayKeepsRevocationOfEarlierCatalogVersion`).
