# A tombstone erased the record of a copy that was acknowledged after its delete

**Found by** a model that read the code for [a related fix](tombstone-leaves-unconfirmed-record.md). A model tester found it independently, with real processes: the file answered 404 while a holder with an intact copy was online.

**Cause.** One run recorded an unconfirmed copy with its mark. A later run compared the tombstone only with the online peers' marks, so the file could answer 404.

**Fix.** The recorded mark counts too, also in other shards' volumes. The generation stays unknown until a delete follows that mark.

**Test.** `TestTombstoneKeepsUnconfirmedCopyWithLaterMark`.
