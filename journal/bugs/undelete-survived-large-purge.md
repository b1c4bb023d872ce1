# An undelete brought back a version of a large purge

**Found by** a model tester. The purge of a key with 300 versions got 204, an undelete that began after its effect got 200, and the key ended with its 42nd version, in 16 of 16 races.

**Cause.** One command purges the object and 256 versions, and the gateway purges the rest. In between, the shard did not know that those were purged.

**Fix.** The key's record of recent changes has the highest such ID. Neither an undelete nor the removal of a later version makes a version up to it the object. The tester's script then had 404 in 8 of 8 races.

That first fix left three gaps, which `842ec8be` closed. Listings, reads and S3 copies by version ID found those versions until the purge reached them, in 5 of 5 races on real processes. They stayed if the gateway was killed.
And by the code, a slow multipart completion could get its suggested ID below the bound, so that the purge would remove a version that was written after it. Since that commit:

- Scans for clients skip the versions up to the bound, and no new version gets such an ID.
- The first command adds an entry to the index by expiry, with which the leader finishes the purge after 10 s. Skipping alone would have hidden content that nobody removes.

With 1,100 versions, all 7 races then found nothing, and the 844 versions that a killed gateway left were gone after 14 s.
A purge of all versions in one command was rejected, because a key can have millions.

**Takedowns** also remove 256 names at a time, but record the block first. It refuses every new name, and a lift is refused until no name is left. That is by the code: a script with 2,100 names found no violation, but its requests came after the removal.

**Tests.** `TestVersionsOfUnfinishedPurgeBecomeNoObject`, `TestScansSkipVersionsOfUnfinishedPurge`, `TestExpiryFinishesPurgeAndKeepsLaterVersions`, `TestRemovalNeedsNoHoldOfPurgedVersion`, `TestInterruptedLargePurgeLeavesOnlyLaterVersions`.

**Cost.** A scan of versions takes a snapshot and one more read, and up to three more for each record while its shard has such a purge. It needs catalog version 5, and gateways of the fourth release do not skip.
Until the purge ends, its versions count as usage and are readable by hash. If it takes over 10 s, the leader releases some references in the background, which can end shortly after the answer.

## A second purge that finds nothing

**Open.** A model tester killed a gateway in the purge of a key with 1,500 versions. `rm --purge --version` then exited with 3, and `rm -r --purge` with 0, while those versions' content was readable by hash for 9 s more. That is a regression of `842ec8be`.

**Cause.** Both commands list the versions first, and `Store.PurgeVersion` reads its version. Those scans skip the versions of the unfinished purge, which keep their references until the leader resumes it.

**Failed attempt.** `Store.PurgeVersion` sent its command even for a version that it did not find. On real processes the tester's script had the same result, because the commands send no purge after an empty listing.

**Not built.** Listings that show those versions would bring back the bug above. A fix needs a listing for purges in the HTTP API and the client, or listings that finish a purge or wait for it.

**Test.** `TestPurgeOfVersionAfterInterruptedLargePurgeRemovesContent` is the expected failure, for `Store.PurgeVersion`.
