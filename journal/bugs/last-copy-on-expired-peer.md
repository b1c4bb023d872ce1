# A forgotten file on one or two expired peers answered 404

**Found by** a model that [reviewed the promises](../promises-review.md). The checker exempted the case.

**Symptom.** After `recover`, an acknowledged file answered 404 although an expired peer had its last copy.

**Cause.** A recovery did not await one or two expired peers, because an upload writes three copies. The other holders can lose theirs.

**Fix.** Every peer is awaited until it is inventoried or the operator passes `--ignore-expired-peers`. The checker now permits the 404 only for a file that may have no copy.

**Test.** `TestForgottenFileOfOneExpiredHolderIsNotAbsent` in `internal/e2e/recovery`.

**Cost.** After a rollback, one volunteer who never returns keeps absent hashes at 503 until the operator passes the flag.
