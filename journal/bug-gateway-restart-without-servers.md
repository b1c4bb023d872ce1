# A gateway that restarted while no other server ran served nothing

**Found by** a model tester, who reproduced a documented limit.

**How it showed.** With the coordinators down, a restarted gateway answered every read with 503 although all holders were connected. So did every gateway after a power loss with one of three coordinators down.

**Cause.** A gateway's disk may be old and lack a revocation or a tombstone, and only servers could tell it otherwise.

**Fix.** Each peer keeps one record with a MAC: the revocations, the latest epoch's time, and each gateway's last synced tombstone. A gateway reads it at every connection, adopts its revocations, and writes
back what it lacks, if no other gateway has changed it since. Once enough peers have answered, it accepts its credentials for reads, unless a record has a later epoch or a tombstone that its disk lacks. Changes, and credentials that it does not know, still get 503.

**Rejected.** Keeping only the directory's version: any unrelated change that a gateway missed would stop its reads, and a version cannot bring a revocation back [after a restore](bug-revocation-returns.md).

**Tests.** `TestRestartedGatewayServesFileWithoutCoordinators`, `TestPeersShowRevocationToOldDiskWithoutCoordinators` and `TestOldDiskWithoutTombstoneServesNothing` in `internal/e2e/revocations`; `TestPeerEvidencePermitsReads` in `internal/gatewayd`.

**Cost.** One call for each connection of a peer, and one synced write on every online peer for each revocation. In each second with a delete, 16 peers of each gateway get such a write. Peers of earlier releases keep no record, and confirm nothing.

**What remains.** If a gateway's disk is old, no other server runs, and every peer that connects has been offline since before a revocation, the revoked credential can read where it used to get 503
(`TestRevocationThatEveryReachablePeerMissed`). The same goes for [a deleted file](bug-old-disk-serves-deleted-file.md) that an offline holder still has, also if the delete was in the gateway's last second. Nothing that runs differs from the case of a current disk, in which the read is promised.
