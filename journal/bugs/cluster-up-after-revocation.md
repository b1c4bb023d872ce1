# `cluster up` could not reopen a cluster after a revocation

**Found by** a model tester, after `revoke peer`. A revocation of the cluster's own credential had the same effect.

**Cause.** The launcher started every peer and failed when one exited, and it polled the status with the credential of the first run.

**Fix.** It reads the current directory first, omits revoked peers and those of expelled invitations, and creates a new credential if its own is gone. No revocation is undone.

**Test.** `TestClusterReopensAfterRevocations`. **Cost.** None.
