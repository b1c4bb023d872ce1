# An accepted loss replaced a catalog that was serving

**Found by** a model tester, on real processes.

**Symptom.** With standalone stores and a cluster file from before `coordinators replace`, `restore --accept-loss` took the backup without a warning, and the gateways followed. All later names got 404.

**Cause.** The search for servers took only the gateways from a gateway's or a backup's directory, so it never asked the running coordinators.

**Fix.** It follows every address in every directory, and warns of each coordinator that does not answer. It refuses if coordinators that it was not given lead every group, even when it continues an interrupted run.

**Test.** `TestOutdatedClusterFileDoesNotReplaceServingCatalog`.

**Cost.** Up to one more timeout for each round of the search. A drill with a backup needs a computer that cannot reach the cluster.
