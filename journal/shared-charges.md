# One charge for the names of a moved object

## Problem

A quota counted each name in that name's shard. A move therefore passed its bytes from one shard to another, in commits that no reading sees at one time. That caused six bugs:

- A reading [missed the object](bugs/move-hides-bytes-from-quota.md), or [counted it twice](bugs/move-made-fitting-write-fail.md).
- An interrupted move [left it counted twice](bugs/quota-exceeded-at-one-gateway.md).
- The undo of a move [did not fit](bugs/undelete-uses-space-of-other-keys.md) while its destination existed, or used the space that another key needed. Otherwise it [ended another key's version](bugs/undelete-consumed-other-key.md).

## Options

Only the last was built. The others were rejected by argument.

| Option | Result |
| --- | --- |
| Count the moves in each shard, and read again if the count has changed | It fixes only the missed object, and a reading may never end beside `mv -r`. |
| Record each move at its destination, and subtract those whose source exists | After the undo of a large `mv -r`, each refusal would read every record. |
| Remove the copy of an interrupted move, and let an undo remove the destination | The first can remove the last name. The second breaks the promise that `undelete` leaves later keys. |
| Count each content once, in its file's shard | Every copy would be free, and all stored names would need a migration. |
| Leave the bytes in the shard that first counted them | Chosen |

Before its copy, a move turns the source's bytes into a *charge* in the source's shard, in one command that leaves that shard's total unchanged. The source and the destination each have a *share* of it, and count nothing themselves.
A later move or an undelete adds a share to the same charge. It ends with its last share. An undelete of a move from before the quota follows the history records to the version that has the content, and creates the charge there.

A charge's ID has the form of a file ID, and a share that of a reference. So the release table, the cancellation and the sweep of references handle crashes and late commands for shares too, also in a gateway of the fourth release.

This replaced the exempt writes, the locks between moves and readings, the memory of failed moves, the consumption of another key's version, and the command's ordering and repetition of refused changes.

## Cost and limits

- The quota counts less than before: both names of an undone or interrupted move count once. They are one file on the peers. A credential can make any number of such names, as it can of empty objects.
- Under a quota, a move within a bucket has one more commit, and each later move of that object two. Those need the shard of its first name. No move reads all shards any longer, and a refused write reads them once instead of three times.
- Each moved object keeps two small rows.
- A gateway that is killed between a share and its version leaves the share behind. So a command that ends a share for good also aborts the charge's unnamed ones, which costs it one read, and a commit if other shares remain
  (`TestPurgeFreesSpaceAfterMoveThatCommittedNoName`). After an expiry, a takedown or a second failure, the sweep removes them within about an hour.
- A restore drops all charges [unless it is of one backup](bugs/restore-counts-moved-object-twice.md), because a charge and its shares could be from different times. Each name then counts by itself.
- Without a retention, an overwrite frees a moved object's bytes only if it has the last share. If it fits only by that, it [aborts the unnamed shares](bugs/unnamed-share-blocked-overwrite.md) and [locks the charge](bugs/move-beside-overwrite-exceeded-quota.md).
