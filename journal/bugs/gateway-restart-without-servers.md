# A gateway that restarted while no other server ran served nothing

**Found by** a model tester, who reproduced a documented limit.

**How it showed.** With the coordinators down, a restarted gateway answered every read with 503 although all holders were connected. So did every gateway after a power loss with one of three coordinators down.

**Cause.** A gateway's disk may be old and lack a revocation or a tombstone, and only servers could tell it otherwise.

**Fix.** Each peer keeps one record with a MAC: the revocations, the latest epoch's time, and each gateway's last synced tombstone. A gateway reads it at every connection, adopts its revocations, and writes
back what it lacks, if no other gateway has changed it since. Once enough peers have answered, it accepts its credentials for reads, unless a record has a later epoch or a tombstone that its disk lacks. Changes, and credentials that it does not know, still get 503.

**Rejected.** Keeping only the directory's version: any unrelated change that a gateway missed would stop its reads, and a version cannot bring a revocation back [after a restore](revocation-returns.md).

**Tests.** `TestRestartedGatewayServesFileWithoutCoordinators`, `TestPeersShowRevocationToOldDiskWithoutCoordinators` and `TestOldDiskWithoutTombstoneServesNothing` in `internal/e2e/revocations`; `TestPeerEvidencePermitsReads` in `internal/gatewayd`.

**Cost.** One call for each connection of a peer, and one synced write on every online peer for each revocation. In each second with a delete, 16 peers of each gateway get such a write. Peers of earlier releases keep no record, and confirm nothing.

**A regression, and its fix.** If a gateway's disk was old, no other server ran, and the peers had been off during a revocation, the revoked credential could read where earlier releases answer 503. So could any credential read a file that was deleted then.
Now the disk lists the boot ID of each recent peer, and only that process counts toward the majority. A disk that lists no peer is never confirmed, so the first one is saved at once.
`TestRevocationThatEveryStoppedPeerMissed` and `TestDeleteThatEveryStoppedPeerMissed` show it. The cost: once half of those peers have restarted, reads with a credential get 503 until a server returns, as in earlier releases.

**What remains.** The same happens if most of the listed processes kept running, but were suspended or cut off from every gateway, and no other peer that connects has the change (`TestRevocationThatEveryReachablePeerMissed`).
Compare two runs. In one the gateway loses power, and starts again on its current disk. In the other it only loses its peers, confirms a revocation, and starts on a snapshot from before that. Its disk and every peer's memory and disk are the same in both.
So a rule for reads either serves in both or refuses in both, and refusing restores the bug of this entry for every power loss.

Only the revocation could differ, by not completing until no such majority exists. Every list that the disk ever had may return, including one of three peers that left long ago, so that takes either all peers or an expiry of their confirmations.
With an expiry, `credentials revoke` and each delete would wait that long whenever a peer had just left, and no longer outage could be bridged. Neither was built.
