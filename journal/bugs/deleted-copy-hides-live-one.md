# Without the catalog, a peer's deleted copy hid its live one

**Found by** a model that read the code. A simulation of the gateway shows it; it was not run on real processes.

**Symptom.** A peer had a file in two volumes, as it does between a replacement upload and the order to remove the old generation. With the coordinators down and no other holder online, reads got 503.

**Cause.** A search takes one claim for each peer and file, and discarded a deleted one only after it had taken it.

**Fix.** A claim that the gateway's tombstones cover does not count as the peer's. The limit stays, because each claim of a lying peer costs a read.

**Test.** `TestDeletedCopyHidesNoOtherCopyOfItsPeer` in `internal/gateway`.

**Cost.** None. By the code, a damaged copy that is not deleted can still hide an intact one in another volume of the same peer.
