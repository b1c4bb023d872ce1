# A gateway's cache served a deleted file between a rollback and `recover`

**Found by** `make check`, seed 4, at `b134eb9`: one violation of `delete-visible` in 4.6 million requests. The sole coordinator started from a disk from before three deletes of a file. A GET then answered 200 from the cache, 0.6 s before `recover` began.

**Cause**, from the history and the code; it was not reproduced. A delete drops a file's cached location, but not its blocks, and the rolled-back catalog confirmed the file. The design lets a forgotten delete be undone until `recover` has run. The checker accepts that only if a peer or a gateway missed the delete.

**Open.** No fix was tried, and no exemption was added. Left to try: drop the blocks with the location, or apply the gateway's tombstones to a leader's answer until `recover` has run.
