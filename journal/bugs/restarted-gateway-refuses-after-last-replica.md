# A serving gateway refuses files when the last replica stops

**Found by** a model tester, on real processes. It was a regression of [an earlier fix](coordinator-confirms-old-tombstones.md).

**How it showed.** A gateway and half of its peers restarted beside one of three coordinators. It served every file. When that coordinator stopped, every unread file got 503.

**Cause.** A replica without a leader substituted for the peers' quorum only file by file, while it ran.

**Fix.** A confirmed replica lists its tombstones without a leader (`ListReplicaDeadCopies`). A gateway that has not loaded a shard copies them from all running replicas 1 s after its start. A copy after 6 s, when the peers have had time to show their records, permits reads for this run, like [one from a confirmed gateway](intact-disk-refused-beside-serving-gateway.md).

**Tests.** `TestReplicaSupplementsUnconfirmedDisk` and `TestRestartedGatewayServesFileAfterLastReplicaStops`.

**Cost.** One more method, which a gateway calls each second for a shard without a leader until a replica answers. A replica that stops within those 6 s, or is of an earlier release, still leaves the 503.
The known issue of an old disk beside a replica that missed the delete too now also covers a replica that missed the upload, and outlasts that replica.
