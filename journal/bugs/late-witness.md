# A witness that returned after 30 s came too late to save a file

**Found by** the model that wrote [the witnesses](removals-before-detection.md), as a limit of that fix.

**How it showed.** Most coordinators started from old disks, while the one gateway that knew of the lost changes was down. After 30 s the delete of a name
removed a file whose second name was lost, and an upload that the lost history had acknowledged was aborted.

**Cause.** One confirmation permitted both answers, which a later rollback corrects, and removals, which nothing does. Its timeout was chosen for the answers.

**Fix.** A confirmation that lacks a gateway, or half of the witness peers when the gateways' disks may be old too, starts a *retention*. Until it ends, the
leader removes no name's reference from a file of an earlier term, aborts no such upload, and sweeps no reference. It ends when the missing witnesses report or the
gateway is removed. The voters pass it to the next leader, so an election does not end it.

At first it also ended after 24 hours, so that a dead gateway would not keep deleted files for good. That traded confirmed data for disk space, and a dead gateway needs `gateways remove` anyway,
because it keeps every delete by hash and every revocation pending. The timeout is gone.

A delete by hash does not wait, because the client names the bytes, and it removes them after a recorded rollback too. Evictions and drops leave a verified copy.

**Rejected.** Deleting the record and keeping the bytes: a late rollback would then have to revive generations whose tombstones the gateways have.

**Tests.** `TestWitnessThatReturnsAfterTimeoutSavesFile` and `TestRetentionEnds`, which waits a year, in `internal/shardleader`.

**Cost.** After most coordinators restart while a gateway is down, deleted names' files stay readable by hash, and keep their space, until the gateway returns, unless they are deleted by hash. An upload that the restart interrupted stays pending as long, which can [delay a leave](retention-blocks-leave.md). `gateways remove` ends all that.

**What remains.** A file is still deleted with its first name if no registered gateway and none of the witness peers that answer has the lost changes (`TestRemovedWitnessSavesFile`): their disks are old too, the operator
removed the gateway, or the peers expired. Every party that the cluster still counts then reports what it would report after a restart on current disks. To keep that file, the delete of a name could never again remove a file from before any restart.

Lost names answer 404 until a witness returns. A 503 for every absent name while one gateway is down would also stop each client that checks a name before it uploads, and a 404 is corrected when the rollback is recorded.
