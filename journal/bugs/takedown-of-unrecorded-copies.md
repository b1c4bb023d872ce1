# A takedown left the copies of a lost history, and its receipt named no holder

**Found by** a model tester. After an accepted loss, eight connected peers kept a file that was taken down.

**Cause.** Only `recover` compared unrecorded copies with the deletes.

**Fix.** At an inventory, and at a takedown for the peers that are online, the leader removes the unrecorded copies that are both blocked and deleted since the loss. It keeps those under a restored takedown, which the lost history may have lifted. An absent holder cannot be known, so the receipt has `may_have_unrecorded_holders`.

**Test.** `TestTakedownRemovesUnrecordedCopies`.

**Cost.** In a cluster with takedowns, each inventory also lists the peer's unrecorded files until they are recovered.
