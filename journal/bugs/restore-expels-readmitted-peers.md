# A restore expelled readmitted peers again

**Found by** a model tester of [the revocations on peers](revocation-returns.md), which caused it.

**How it showed.** A peer was revoked and readmitted after the backup. Seconds after `restore` it was expelled.

**Cause.** A merge copied a readmission count only with a later revocation. So peers' records kept the revocation for good, and the restored directory did not learn that it was outdated.

**Fix.** A merge takes the higher count of every ID that the receiver has not revoked, and a peer's record drops a revocation that a readmission followed.

**Test.** `TestReadmissionOutlastsRestore` in `internal/gatewayd`.

**Limit.** If every gateway's disk is lost too, and the first peer to connect was offline since before the readmission, the revocation returns, and `readmit` must be repeated.
