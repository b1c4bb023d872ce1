# A running coordinator lets an old disk serve a deleted file

**Found by** a model tester, on real processes.

**How it showed.** A gateway started from a disk from before a delete. One of three coordinators ran, and the only running peer had missed the delete. A read with a credential got the file. With no coordinator, it got 503.

**Cause.** A server's confirmation covers only the directory, but it ended the wait for the peers' quorum, which also stood for the tombstones. It also replaced the stored list of recent peers, so the peers that had missed the delete confirmed the disk at the next start.

**Fix.** Unless reads are public, a shard whose mark is only from the disk needs the peers' quorum, or a running replica that has the file. The list of recent peers stays until then.
Public reads, and a replica that missed the delete too, remain known issues. Requiring the quorum for them would refuse reads after a restart of the gateway and its peers, which they serve today.

**Tests.** `TestUnconfirmedDiskServesOnlyFilesOfRunningReplica` and `TestCoordinatorWithoutQuorumDoesNotConfirmOldTombstones`. `TestOldDiskBesideRunningReplicaServesNoDeletedFile` shows what remains.

**Cost.** A gateway that restarts while a shard has no leader answers 503 for its files until the peers have confirmed the disk, unless a running replica has the file or another gateway supplies the marks. `/healthz` awaits that for up to 10 s.
