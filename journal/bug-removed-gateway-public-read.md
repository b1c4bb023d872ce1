# A removed gateway served a deleted file to anonymous readers

**Found by** a model tester, on real processes.

**Symptom.** A removed gateway with `--public-read` started while no other server ran, and served a file that was deleted after its removal.

**Cause.** The peers' records showed the removal, but only reads with a credential consulted them.

**Fix.** Every read without the catalog does, until a server confirms the gateway's directory.

**Test.** `TestRemovedGatewayEndsPublicReads` in `internal/e2e/revocations`.

**Cost.** Such a gateway serves no reads. Anonymous reads still do not wait for the peers, so the known issue about deletes that every reachable peer missed applies.

**Still open.** The tester's second form, a gateway that registered after a restored backup, still serves the file. That gateway had one connection before the holder returned,
so the likely cause is that the peers with the record do not dial it. `TestDeleteThatEveryReachablePeerMissed` shows that kind of failure.
