# `fsck` and `revoke` counted the copies of peers that fail audits

**Found by** a model tester, from the code, and confirmed in the simulation.

**Symptoms.** `fsck` reported no problem for a file with one trusted copy. `revoke peer` expelled that copy's holder without `--confirm`.

**Cause.** Both asked only whether a holder was online, whereas repair also requires that it passes its audits.

**Fix.** Both use repair's rule. `fsck` lists such a holder with the absent ones, in the state `online`. A copy that `--verify` reads back still counts.

**Tests.** `TestCopyOfDistrustedHolderCountsOnlyIfVerified` and `TestFileDependsOnItsOnlyTrustedHolder`.

**Cost.** None.
