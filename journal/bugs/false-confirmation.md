# A peer's false confirmation counted as a copy

**Found by** a model's review of the documents, which listed it as a limit. A peer that answered every append with success and stored nothing supplied one of an acknowledgement's three copies.

**Cause.** The gateway believed a peer that said it had synced new content. Only known content needed a proof.

**Fix.** After its confirmation, each holder must prove 64 random bytes under a new nonce, in a call of its own. An honest peer answers that from its index and its pack. A holder that fails is
replaced like any failed target. The destination of a repair has one chunk read back before its copies are recorded. Doing that afterwards failed: the record ends the repair, which cancelled the read.

**What no check can do.** Until its last answer, a peer that will discard the bytes afterwards sends the same messages as an honest one, so no rule at the upload can tell them apart. At the
acknowledgement it does have the file, and its later loss is that of a failed disk, which audits and reads find.

**Tests.** `TestFalseConfirmationIsNoCopy` and `TestRepairDestinationThatKeepsNoBytesIsFoundAtOnce`.

**Cost.** One more round trip to the peers before each acknowledgement, and one call for each copy. A peer of the first release needs two, and sends those bytes. With a whole chunk, a model tester got uploads refused on such peers' uplinks (`TestPeerOfFirstReleaseProvesNewCopyWithFewBytes`). Each repair reads up to 64 KiB more.
