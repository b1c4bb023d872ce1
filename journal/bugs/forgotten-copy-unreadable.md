# A copy that a rollback forgot got 503

**Found by** the promise checker in a run by a model.

**Symptom.** The lost history had deleted a file and stored it again on other peers. Reads got 503 although three of them were reachable.

**Cause.** The catalog confirmed the old generation, so the gateway did not search the peers.

**Fix.** A read that fails at the catalog's holders searches the peers.

**Test.** `TestRolledBackCatalogDoesNotHideLaterGeneration` in `internal/gateway`.
