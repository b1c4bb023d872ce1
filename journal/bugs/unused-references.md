# Files outlived their names for an hour

**Found by** three model testers, of histories, of the clients and of timers.

**Symptom.** An upload or a copy into a deleted bucket got 404, but its file was served by hash and could not be deleted. So could the file of an upload that
took over 30 minutes, after its name was deleted.

**Cause.** Only a final refusal by the name's shard released a reference. A gateway that gave up, or replaced an old reference, left it to the sweep.

**Fix.** On every such path the gateway queues a cancellation. The name's shard then refuses the change for good and releases its reference, unless a name has it.

**Tests.** `TestWriteToDeletedBucketKeepsNoFile` in `internal/e2e/namechanges`, `TestLongUploadReleasesItsFirstReference` in `internal/names`, and
`TestCancellationReleasesOnlyUnusedReferences` in `internal/catalog`.

**Cost.** Up to three Raft entries for each failed write, one at a time. The sweep still covers a gateway's crash, and more than 4,096 waiting cancellations of a shard.
