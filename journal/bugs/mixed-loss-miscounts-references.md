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
| The same, of a file that was uploaded since | `recover` records each dangling name's reference in the file's shard, and the file's next commit takes it over. |

**Rejected, by argument.** Refusing deletes until `recover` has run leaves the second and third symptoms. Asking the name index at every removal of a last reference costs each overwrite a call to every shard, for good.
Pinning every later upload would end purges.

**Tests.** `TestDeleteByHashFollowsNamesAfterMixedLoss` and `TestUploadGivesDanglingNameItsReference` fail without the fix.

**Cost.** After a loss, a delete by hash needs every shard and three more calls to each, and a new file's commit one more seek.

**What remains.** If a dangling name's content is uploaded under another name and purged before the first `recover`, the name dangles again: `TestUploadBeforeRecoverGivesDanglingNameItsReference` is an expected failure. Copies from the lost time are not affected, and `recover` still records them.
