# A coordinator that advertised another member's address was accepted

**Found by** a model tester, with a copied configuration file. `coordinators add` changed the directory and then waited for an hour, without a hint.

**Cause.** The dry run checked that the coordinator advertises some address of the list, not the one that was dialed. `init` and `restore` had the same gap.

**Fix.** `BootstrapRequest` has the dialed address, and the coordinator refuses any but its own.

**Test.** `TestMisadvertisedCoordinatorIsRefused`. **Cost.** One new field, which coordinators of earlier releases ignore.
