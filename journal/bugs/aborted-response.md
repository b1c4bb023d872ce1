# A verified response ended early after its cache was deleted

**Found by** a model tester of the read path: status 200 with 4 of 64 MiB, after `cache/` was deleted and the holders left.

**Cause.** A large response waits on disk in segments, which it opened again by name to send them.

**Fix.** A pinned segment stays open until its last response ends. **Test.** `TestResponseOutlastsTheRemovalOfItsFilesAndHolders`.

A private, unlinked file for each response needs only one descriptor, but was rejected: a thousand downloads of one video would store it a thousand times.

**Cost.** One descriptor for each 256 KiB, up to a sixteenth of the limit.

**What remains.** Segments beyond that limit are not protected, and none is against damage. If their holders are gone too, the bytes exist nowhere within reach, and the
connection is aborted short of its `Content-Length` (`TestResponseOutlastsDiskDamageAndItsHolders`).
