# After a mixed loss, deletes trusted a wrong count of references

**Found by** a model tester of the operator's tools, on real processes, with the shards of a backup beside later ones.

| Symptom | State |
| --- | --- |
| **A delete by hash got 204 and destroyed a file that a readable name referred to**, in 11 or 12 of 21 names. | The file's shard was from before the name, until `recover` added the reference. |
| A file without names got 409 for good. | The file's shard had the reference of a name that was lost or purged. |
| A dangling name became readable when its content was uploaded under another name, and lost it again with that name. | The new file lacked its reference until the next `recover`. |

**Cause.** The file's shard decides a delete by its count of references, which is right only while all shards have one history.

**Fix.** Each path that ends a file was examined.

| Path | Rule after a loss in the file's shard |
| --- | --- |
| Delete by hash | The gateway asks the name index, even for a file that its shard does not know. Without a name, it adds the missing references of retained versions, so that they are purged. Each earlier reference that no name uses is refused and released in one command of its name's shard. |
| Purge, expiry, overwrite and sweep, of a file from before the loss or a recovered one | Unchanged: the file is pinned. |
| The same, of a file that was uploaded since | `recover` records each dangling name's reference in the file's shard, and the file's next commit takes it over. Until the recovery ends, the gateway also [asks the name index](#a-purge-before-recover). |

**Rejected, by argument.** Refusing deletes until `recover` has run leaves the second and third symptoms. Asking the name index at every removal of a last reference costs each overwrite a call to every shard, for good.
Pinning every later upload would end purges.

**Tests.** `TestDeleteByHashFollowsNamesAfterMixedLoss` and `TestUploadGivesDanglingNameItsReference` fail without the fix.

**Cost.** After a loss, a delete by hash needs every shard and three more calls to each, and a new file's commit one more seek.

## A purge before recover

A model developer's test showed the third symptom without a run of `recover`, which had then recorded no reference.

**Fix.** While the file's shard is in a recovery, a gateway asks every shard for one remaining name of a file before it removes any reference of it, and adds that name's reference if the file lacks it.
One name is enough, because the removal of its reference finds the next. This also covers a `recover --forget-lost` that is interrupted before its scan of the names.

| Rejected, by argument | Why |
| --- | --- |
| Pin each file whose last name ends before `recover`. | Every ordinary purge in that time would leave its content readable for good. |
| `restore` scans the names before it prints its credential. | It misses `--trust-disk`, and an interrupted scan would need a second accepted loss. |

**Tests.** `TestUploadBeforeRecoverGivesDanglingNameItsReference` and `TestPurgeBeforeRecoverKeepsContentOfDanglingVersion` fail without the fix.

**Cost.** Until `recover --finish`, each removal of references calls every shard, so a purge gets 503 while any is down. At other times, a gateway that removes references reads the shard's recovery status, at most
once in 250 ms for each concurrent removal. The purge of a name from before the loss can leave its content, as it always does for a file from before the loss: until a sweep confirms the added reference, its release can pin the file. Gateways of earlier releases do not ask.

## What remains

With `--trust-disk`, each group accepts a loss by itself. If only the name's shard has, the file's shard is in no recovery, so the gateway does not ask, and the shard keeps no reference for `recover`
(`TestRemovalFindsLostNameOfShardThatAloneHadLoss`, an expected failure on mock shards). The name is one whose purge was acknowledged, and its content had been removed.

An attempt read the recovery status of every shard before each removal, and passed that test. It was dropped: every purge of every cluster, with or without a loss, would then fail while any shard is down.
