# A gateway's cache served a deleted file between a rollback and `recover`

**Found by** `make check`, seeds 4 and 21, at `b134eb9`: one violation of `delete-visible` each. An old disk or a restore had lost a file's delete, and a read then succeeded from the cache before `recover` began.

**Cause.** Cached bytes can outlast a delete: partial segments in memory, whole ones if the file's location is not cached, and those of a fetch that ends after the delete. The rolled-back catalog confirms the file, which permitted their use. The histories do not show which segments served the two reads.

**Fix.** If a gateway has any tombstone of a file, it uses cached bytes only after a holder has returned a segment for the current location. A refreshed location inherits that result, unless a delete or a reset of the shard's locations came between. When the log evicts a file's last tombstone, a background pass drops the file's segments.

Asking whether a tombstone *covers* the location is not enough, because the gateway revokes it once the rolled-back catalog confirms the file. Removing the bytes with the delete would need a fence at every cache fill, and a sync of the cache directory.

The first version failed `TestUploadsReadNoContentBackFromPeers`: a repeated multipart upload's parts have tombstones, so its completion fetched them all. The upload of such a part now lifts the restriction for its generation until a tombstone covers that (`TestRetainedPartIsCachedOnlyUntilItsNextDelete`). Ending it at any tombstone made that test fail on a busy machine, because an earlier generation's can arrive late (`TestLateTombstoneOfEarlierGenerationDoesNotRestrictPart`). Each part costs one lookup.

**Cost.** Content that is uploaded again after a delete or an abort needs one fetch on each gateway whenever its location is not cached, and gets 503 if no holder is reachable then. The first read of any location takes the tombstones' read lock.

**Tests.** `TestCacheServesNoDeletedFileAfterRollback`, `TestFetchThatOutlastsDeleteIsNotServedAfterRollback` and `TestEvictedTombstoneLeavesNoCachedBytes` fail without the fix. `TestContentThatIsStoredAgainAfterDeleteIsCached` bounds the cost. Seeds 4 and 21 pass.
