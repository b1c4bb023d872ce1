# A cluster that grew from one coordinator kept one replica

**Found by** a model tester, on real processes.

**Symptom.** After `init` with one coordinator and two `coordinators add`, stopping any coordinator failed 20 of 30 uploads. `status` had said healthy, and `settings show` omitted the count.

**Cause.** `init` stored its default count as if the operator had chosen it. An [earlier fix](restore-lowered-replica-count.md) covered only a count that `restore` had lowered.

**Fix.** Without `--replicas`, each assignment derives the count from the coordinators and their [sites](../sites.md). It falls from five to three with them, but only `settings replicas` lowers it to one. The raise to catalog version 6 applies that to existing clusters. `status` says how many coordinators may fail.

**Cost.** A cluster of an earlier release whose operator did choose one replica gets more, because nothing records that choice. The fifth coordinator now adds two replicas instead of capacity.

**Tests.** `TestReplicasFollowCoordinatorsUnlessChosen`, `TestRaiseToVersion6LetsReplicasFollowCoordinators`, and `TestOldReleaseGainsReplicasAndSites` with the fifth release's program.
