# The tombstone of an earlier upload made an unconfirmed file answer 404

**Found by** a model tester of `recover`. After the backup, content was uploaded, deleted and uploaded again, and two holders lost their disks. After `recover` the file answered 404, and `revoke peer` expelled its only holder without `--confirm`.

**Cause.** The record of an unconfirmed file had one generation, and the decision of any generation of that file removed it.

**Fix.** The record keeps every verified generation. A tombstone removes only those that it covers: in its volume, up to its generation.

Another model tester found the same gap for a committed file: its other copies were not recorded, and a later run's tombstones deleted the restored generation. Every verified copy now stays on record until its own generation is decided, or the file is deleted by hash.

**Tests.** `TestTombstoneKeepsUnconfirmedCopiesThatItDoesNotCover`, `TestTombstoneOfCommittedFileKeepsCopyOfEarlierRun`.

**Cost.** One more field in that record. The holder of an unmerged duplicate needs `--confirm` in `revoke peer`. A deleted file whose covering tombstones are offline is not called absent, although a later upload's delete is known.
