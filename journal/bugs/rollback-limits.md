# What a rollback loses for good

**Found by** a model that collected the limits which the documents state. This page settles each of them.

The arguments have one form. Two histories leave the same bytes on every reachable machine, but need different answers. No program can then give both.
They assume that no replica with the later state survives, which is the case that needs a restore.

| Case | Result | Argument or test |
| --- | --- | --- |
| Names, overwrites and incomplete multipart uploads since the backup are gone. | No fix exists. | Only the shards' replicas keep the name tables. Peers must not learn names, and a gateway's cache of names is partial and in memory. Naming known content `a` or `b` leaves the same bytes on the peers. A forgotten name gets 503 until `recover` has run. An overwritten one has its earlier content (`TestOverwriteAfterBackupOutlastsRestore`): nothing shows which names changed, so only refusing all of them for good would avoid that. |
| A delete is undone until `recover` finds [enough tombstones](forged-tombstones.md). | No safe fix exists. | See below. `TestRecoverDeletesFileWhoseDeleteFollowedItsAcknowledgement` shows that the delete then applies. |
| One peer that kept a deleted file keeps it readable. | No safe fix exists. | With no tombstone reachable, it shows the same pack as the last honest holder of an acknowledged file. Its copy is not recorded without a second witness or `--min-copies 1`. |
| A file stays on record without a copy, and answers 503. | An upload [now stores it](refused-generation.md) in any cluster. The 503 stays. | The file was acknowledged after the tombstones, and a holder that the catalog forgot may be offline with the marked copy. Deleting such a record lost data (`TestTombstonesKeepNamedFileThatNoRecordedHolderHas`). |
| A forgotten file gets 503 although a holder is reachable. | [Fixed](forgotten-copy-unreadable.md). | `TestRolledBackCatalogDoesNotHideLaterGeneration` |
| Forgotten copies are outside the limit until `recover` has run. | No fix exists for offline peers. | Their disks are the only record of those copies. Waiting for them would stop every repair, and readability comes first. Slots that the backup shows are [transferred](second-restore-forgets-slots.md). |
| A file from before the rollback outlives its last name. | No fix exists. | Whether a lost history added a reference by hash, or a second name, was only in the lost tables. A mark shows neither, and a file of the lost term has none. Removing the file with its last known name could destroy acknowledged content. |
| A forgotten file answers 404 if no server knows its offline holders. | [Fixed](absent-after-recover.md) if a gateway's disk survives. | Without that, the cluster equals one in which those peers never joined, where 404 is right. |

## Undone deletes

A gateway's tombstone shows that a delete happened, but not that it was the last change. An earlier rollback may have undone it, and the same generation may have been acknowledged
through another gateway whose disk is lost. The evidence of that is the mark on holders that may be offline. Obeying the tombstone would hide or destroy that file, so the catalog's
state is served. `recover` may obey the peers' tombstones only because a marked holder that returns reverses it.

## A delete by hash and an upload from an earlier term

A delete's bound covers the generations up to its term's base, and so would cover an upload that is pending from an earlier term. That cannot happen: the bound is written only
when a committed file is deleted, a file has no other pending generation than a replacement, and the same command aborts that (`TestDeleteAbortsReplacement`). Every later generation is above the base.
`TestDeleteDuringUploadFromEarlierTermLeavesNoBound` checks the other order.
