# A copied directory with a new ID erased the record of the original disk

**Found by** a model tester of [an earlier fix](lost-identity-counts-twice.md), with real processes.

**Symptom.** An expelled peer got a new invitation and kept its ID. While it was off, an older copy of its directory started with a shared invitation. The original
stopped counting as a holder, and repair wrote four copies at a limit of three.

**Cause.** The leader took a former certificate as proof that two IDs are one disk, and asked only whether the former ID was online.

**Fix.** The gateway adds to a peer's declaration the invitation of its certificate, and that of its former one. A former ID that last connected with another invitation
has a disk of its own, so its record stays.

**Rejected.** Requiring that the new ID lists every copy of the former: one lost file would make all others count twice, and real copies could be evicted.

**Test.** `TestCopiedDirectoryWithNewIDKeepsRecordOfOriginal` in `internal/e2e/peers`.

**Cost.** Five bytes in each peer's presence, and ten after a change of ID. A copy that starts while the original has not enrolled again still replaces it until it returns: both have the same key and certificate.
