# A witness that returned after 30 s came too late to save a file

**Found by** the model that wrote [the witnesses](bug-removals-before-detection.md), as a limit of that fix.

**How it showed.** Most coordinators started from old disks, while the one gateway that knew of the lost changes was down. After 30 s the delete of a name
removed a file whose second name was lost, and an upload that the lost history had acknowledged was aborted.

**Cause.** One confirmation permitted both answers, which a later rollback corrects, and removals, which nothing does. Its timeout was chosen for the answers.

**Fix.** A confirmation that lacks a gateway, or half of the witness peers when the gateways' disks may be old too, starts a *retention* of 24 hours. Until it ends, the
leader removes no name's reference from a file of an earlier term, aborts no such upload, and sweeps no reference. It ends at once when the missing witnesses report or the
gateway is removed. The voters pass the remaining time to the next leader, so an election neither ends nor renews it.

A delete by hash does not wait, because the client names the bytes, and it removes them after a recorded rollback too. Evictions and drops leave a verified copy.

**Rejected.** Deleting the record and keeping the bytes: a late rollback would then have to revive generations whose tombstones the gateways have.

**Tests.** `TestWitnessThatReturnsAfterTimeoutSavesFile` and `TestRetentionEnds` in `internal/shardleader`.

**Cost.** After most coordinators restart while a gateway is down, deleted names' files stay readable by hash, and keep their space, for up to 24 hours, unless they are deleted by hash. An upload that the restart interrupted stays pending as long, which can [delay a leave](bug-retention-blocks-leave.md). `gateways remove` ends all that.
Another such restart begins the retention again.

**What remains.** Lost names answer 404 until the witness returns. A witness that stays away for over 24 hours saves nothing (`TestWitnessThatReturnsAfterRetentionSavesFile`). To
the running servers, a current disk with a gateway that never returns equals an old disk whose only witness returns later. Any limit loses the second case, and without one the first keeps deleted files for good.
