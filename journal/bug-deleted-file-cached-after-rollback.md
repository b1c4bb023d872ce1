# A gateway's cache served a deleted file between a rollback and `recover`

**Found by** `make check`, seeds 4 and 21, at `b134eb9`: one violation of `delete-visible` each. An old disk or a restore had lost a file's delete, and a read then succeeded from the cache before `recover` began.

**Cause.** A delete leaves partial segments in memory, and whole ones too if the file's location is not cached. The rolled-back catalog confirms the file, which permits their use. The histories do not show which segments served the two reads. The design lets a forgotten delete be undone until `recover` has run, but the checker accepts that only if a peer or a gateway missed the delete.

**Open.** No fix was tried, and no exemption was added. Left to try: clear `read.File.IsConfirmed` for a location that one of the gateway's tombstones covers. That adds the tombstones' lock to every read, and a file that `recover` keeps despite its tombstones would stay uncached.

**Test.** `TestCacheServesNoDeletedFileAfterRollback`, expected to fail.
