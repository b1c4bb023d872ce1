# A removed gateway served a deleted file to anonymous readers

**Found by** a model tester, on real processes.

**Symptom.** A removed gateway with `--public-read` started while no other server ran, and served a file that was deleted after its removal.

**Cause.** The peers' records showed the removal, but only reads with a credential consulted them.

**Fix.** Every read without the catalog does, until a server confirms the gateway's directory.

**Test.** `TestRemovedGatewayEndsPublicReads` in `internal/e2e/revocations`.

**Cost.** Such a gateway serves no reads. Anonymous reads still do not wait for the peers, so the known issue about deletes that every reachable peer missed applies.

**A second form.** A gateway that registered after a restored backup, and was down from before the restore, served the file too. The restored cluster did not know it, so the delete answered 204 without it,
and the peers with the record no longer dialed it. Now the directory describes its backup, and any later directory of the lost history, on a gateway's disk or in a peer's record, registers its gateways once.
The delete then stays pending until that gateway confirms or is removed. `TestDeleteAwaitsGatewayThatRestoreMissed` and `TestGatewayOfLostHistoryIsRegisteredOnce` show it.
The cost: a gateway that was both added and removed after the backup can need `gateways remove` once more.

**What remains.** An anonymous read is still served if the gateway starts alone and no peer that connects has the delete (`TestPublicReadOfDeleteThatEveryReachablePeerMissed`). That takes an old disk, the start of a removed gateway, or one that
nothing has reported since a restore, as after `--no-backup`. Such a gateway sees exactly what a current, registered one sees when it restarts beside a single holder, and there the design requires public reads to continue.

**Attempt, not kept.** A build that required a confirmed disk for public reads too refused the test's read. On real processes, with a current disk, no coordinator, and the gateway and its three holders restarted,
it answered 503 for an intact file throughout 45 s; the unchanged build served it after 0.24 s. Restarted peers confirm no disk, so that lasts until a coordinator returns. Every running process has the same disk in both cases,
so no rule can refuse one read and serve the other. Refusing would end public reads after a plain power loss, to guard against a restored disk.

**Rejected.** Letting peers dial former gateways: a peer takes its list of gateways from those that it reaches, so a stale one could make it forget the current ones.
