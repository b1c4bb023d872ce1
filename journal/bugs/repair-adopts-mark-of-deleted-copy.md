# A repair kept a deleted file by adopting an outdated mark

**Found by** `TestDeleteAfterMarkCoversGenerationWithDerivedMark`, in 2 of 20 runs: the deleted file answered 200 although `recover` had every MAC.

**Cause.** A repair of the later generation reached a peer before the order to remove that peer's marked copy of the earlier one. The file adopted the mark, although the manifest had a delete after it.

**Fix.** Repairs and evictions ignore the mark of a dead generation whose delete followed it, as removals already did.

**Test.** `TestOverwrittenMarkIsAdoptedUnlessDeleteFollowedIt` in `internal/shardleader`.

**Limit.** Once the manifest entry is purged, the mark counts again, and the file stays.
