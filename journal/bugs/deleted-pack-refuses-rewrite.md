# A peer refused the copy that would replace one in a deleted pack

**Found by** a model that ran `TestS3CompletionNeedsThreeGroups` on a busy machine. It failed in 8 of 400 runs on four cores, with 503 for an upload that three peers could have stored.

| Cause | Fix | Test in `internal/pack` |
| --- | --- | --- |
| When the catalog already lacked the copy, the write came without a proof, and was the first to find the pack deleted. | A write of a copy that the index has checks the pack first, as a proof does. | `TestCopyOfDeletedPackIsWrittenAgain` |
| When maintenance found the deletion, its failure postponed the reload by 10 s. | That delay follows only a failed reload, or another error. | `TestDeletedPackThatMaintenanceFindsIsReloadedAtOnce` |

With both fixes, 400 of 400 runs passed.

**Cost.** Each part of a repeated write waits for the pack's running commit. A new file's write that finds its pack deleted still fails on that peer.
