# A running coordinator lets an old disk serve a deleted file

**Found by** a model tester, on real processes.

**How it showed.** A gateway started from a disk from before a delete. One of three coordinators ran, and the only running peer had missed the delete. A read with a credential got the file. With no coordinator, it got 503.

**Cause.** A server's confirmation covers only the directory, but it ended the wait for the peers' quorum, which also stood for the tombstones. It also replaced the stored list of recent peers, so the peers that had missed the delete confirmed the disk at the next start.

**Fix.** Unless reads are public, a shard whose mark is only from the disk needs the peers' quorum, or a running replica that has the file. The list of recent peers stays until then.
Public reads, and a replica that missed the delete too, remain known issues. Requiring the quorum for them would refuse reads after a restart of the gateway and its peers, which they serve today.

**Tests.** `TestUnconfirmedDiskServesOnlyFilesOfRunningReplica` and `TestCoordinatorWithoutQuorumDoesNotConfirmOldTombstones`. `TestOldDiskBesideRunningReplicaServesNoDeletedFile` shows what remains.

**Cost.** A gateway that restarts while a shard has no leader answers 503 for its files until the peers have confirmed the disk, unless a running replica has the file or another gateway supplies the marks. `/healthz` awaits that for up to 10 s.

**The first public reads.** A model found, while working on what remains, that a gateway served public reads before its first copy of a running replica's tombstones had ended. On real processes, with that coordinator paused
from 0.6 to 1.6 s after the gateway's start, three of three runs served the deleted file; without the pause, none of five did. Such a read now awaits the first round of copies, and none of three runs served it.
`TestFirstPublicReadAwaitsReplicaTombstones` fails without that. The read waits until 1 s after the start, and 5 s more beside a silent coordinator. A replica that supplies no tombstones in that round,
such as one of an earlier release, still does not prevent the read.

**Attempt, not kept.** A build without the exemptions for public reads and for a replica's answer refused both reads of `TestOldDiskBesideRunningReplicaServesNoDeletedFile`. On real processes it only delayed the wrong answer
beside a replica that had missed the delete, from 0.7 to 6.1 s, when that replica supplements the disk. It also [ended public reads after a power loss](removed-gateway-public-read.md). No running process has the delete then,
so any rule that refuses this read also refuses an intact file after the same restarts.

**Rejected.** Refusing a public read when a replica lacks the file: a real follower answers that lookup with a leadership error, not with "not found".
