# Gateways served deleted files while the coordinators were down

**Found by** four model testers, each with real processes.

**Symptom.** A holder missed a delete and returned during an outage. A gateway then served the file if it had a new disk, had restarted after a
delete by name, had missed that delete, had seen a restore, or had evicted the tombstone. So it did for the copies of a refused upload.
The reverse occurred too, as the promise checker had found: a rollback made a tombstone wrong, and a readable file got 503.

**Cause.** A gateway's tombstones were only the deletes that it had happened to see, in one epoch, bounded by count, and never corrected.

**Fix.** The tombstones follow the catalog. At its start, in each term, after a gap in the deletes and after `recover`, a gateway loads the dead
generations that some holder has not removed, and revokes the tombstones of live ones. It syncs every tombstone, ignores epochs, and evicts only what the
last load did not list. Without a lease, it first asks up to three other gateways. A delete by hash also ends a pending upload of its file.

Only a linearizable lookup revokes a tombstone, and one that arrives again during the lookup stays, because a generation can be deleted twice.
Replacing the log with the catalog's set was rejected: it would forget the deletes of a lost history, and the copies on a peer's old disk.

**Tests.** `tombstonesync_test.go` and `TestTombstoneLogEvictsOnlyWhatCatalogNoLongerLists` in `internal/gateway`; `TestDeletedFileIsNotServedDuringOutage` and
`TestRefusedUploadIsNotServedAfterDelete` in `internal/e2e/recovery`.

**Costs.** In each term, every gateway reads that set and looks up its tombstones, 64 in a call. This was not measured at the archive's size. The log has no fixed
bound any more. Without a lease, a read waits for other gateways for up to 250 ms. A delete by hash waits up to 1 s for a pending upload, which then starts again.

**Limits.** A gateway that reaches no server still serves a file whose last name was deleted meanwhile, and so does one that has never loaded the set.
