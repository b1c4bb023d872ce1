# A refused upload was served by hash during a catalog outage

**Partly fixed.** Found by a model tester. An upload wrote two copies and got 503, and the coordinator was killed. `HEAD` and `GET` by hash then answered 200, with the right bytes, and 404 after the coordinator's return. The fourth release does the same.

**Cause.** Without the catalog, a gateway searches the peers, and a peer could not tell a pending generation from a committed one.

**A failed attempt.** A gateway listed each generation whose upload had failed before it sent a commit, and its searches ignored claims of those. But uploads of one content share its pending generation, so a retry at another gateway can commit it.
The first gateway then refused an acknowledged file (`TestRetryAtAnotherGatewayIsReadableInCatalogOutage`), and the others still answered 200.

**Fix.** An upload's appends mark their copies as [pending](../../internal/protocol/README.md#pending-copies), and a search takes no pending copy for evidence. After the commit the gateway announces it to every target, and acknowledges only once synced ones in three churn groups have answered.
So the gateway may die right after the acknowledgement. The leader's inventory repeats a lost announcement. The mark is on the pending copies, not on the committed ones, so every copy of an earlier release, or on a peer of one, counts as before.

**Tests.** `TestRefusedUploadIsNotServedDuringCatalogOutage` fails without the fix, and so does `TestOutageServesAcknowledgedUploadAndNotRefusedOne` with real processes. `TestAcknowledgedFileIsFoundOnEachHolderInCatalogOutage`,
`TestAcknowledgementNeedsAnnouncementsInThreeGroups` and `TestInventoryAnnouncesMissedCommit` have the other side.

**Cost.** One method and four fields. Each upload takes one more round trip to its third-fastest holder, and a call to each target, which concurrent uploads share. It needs no sync. `TestSlowPeersDelayOtherWritesBriefly` now allows that round trip.
With `holdfast-lab throughput --systems holdfast --apis native --workloads put-small --duration 3s`, in three alternating runs at a load average of about 100, an upload took 687 to 725 µs of gateway CPU instead of 507 to 544, and 1,119 to 1,168 µs of peer CPU instead of 965 to 1,107. The rates were too noisy to compare.
An upload whose holders fail between their sync and the announcement is committed, but gets 503 unless others replace them.

## Why no rule is exact

Take a gateway that reaches only one peer. That peer has synced a copy, and lost its connection before the commit was decided. In one history the other targets succeed, and the upload is acknowledged. In the other they fail, and it is refused.
The peer and the gateway have the same state in both, so they either serve the refused upload or withhold the acknowledged one. The only way out is to acknowledge no upload while a peer that may have its bytes is silent.
Then any volunteer who switches off during a write blocks that content for up to the departure timeout, and a retry as well.

The fix withholds, because a wrong answer is worse than a 503. That takes all of these: the catalog is down, no location index has the file, and every holder that got the announcement is offline.
`TestFileIsFoundOnHolderThatMissedItsAnnouncement` is the expected failure.

## Restarts of a holder

The marks were in memory, so a holder that restarted answered as before the fix. It now writes all its marks to one file before it writes a marked copy, and before it answers an announcement. The first inventory after a start drops those without a copy.
`TestOutageServesNoRefusedUploadAfterItsHoldersWereKilled` fails without that on real processes, and `TestRefusedUploadIsNotServedAfterItsHolderRestarts` has the gateway's side.

The cost is two small writes for each copy, which concurrent uploads share, and no sync. It was not measured. A holder that missed an announcement now also withholds its copy after a restart, until its next inventory.
So can one that loses power before the announcement has reached its disk.

## What remains

A peer of an earlier release has no marks. One that loses power before its kernel has written the file, or cannot write it, loses the latest (`TestRefusedUploadIsNotServedAfterItsHolderLosesPower`). Both answer as before the fix.

**Not built.** A sync of that file would be a second one on a volunteer's disk before each acknowledgement. A copy's record has three unused bytes, which could hold the mark instead, but that changes the packs' format.

## Uploads by name

A model tester killed the coordinator during 24 uploads by name. All got 503, 8 or 9 were served by hash in the outage, and 4 or 5 of those answered 404 after it. `tools/known-issues/refused_named_upload_is_served.py` repeats that.

These files were committed: a write commits its file, then its name in another shard, and deletes the file if it cannot commit the name. The peers' answer is thus the catalog's, which also serves the hash between the two commits.

**A failed attempt.** The upload's session stayed open after the file's commit, and announced it only after the name's. The script then passed six of six rounds, in which each upload has its own key.
With one key for all, uploads wait between their commits, and 1 to 22 of 24 refused ones were again served and then got 404, in six of six rounds. By the code, the location indexes and the leader's inventories pass on every committed file.
The change was dropped: it also lets a name be committed before three holders have answered, and an attempt that is answered from its record would announce nothing.

**Not built.** Indexes and inventories could withhold a file until its shard has learned of a name. That is a third commit before each acknowledgement, and the catalog would have to withhold it too.
Keeping the file instead would leave content without a name after every failed upload, outside any quota.
