# A purged file stayed readable by its hash

**Found by** the promise checker, once, on seed 3 (`convergence`). A rerun passed.

**How it showed.** A minute after an S3 client had deleted a file's last version, the catalog still listed the file, and both gateways served it.

**Trace.** The audit log has the key's changes: two puts, the delete of the later version, which made the file the object again, two changes of tags, and the purge.
The first delete began 0.5 s before its gateway was partitioned, and ended 1.8 s after the partition had healed. The checker delivered the old connections' bytes 1.4 s after that.
Such a delete adds a temporary reference to the file that it uncovers, and removes it at its end. No log names references, so the last step is inferred:
the first attempt of `AddReference` arrived after that removal. Today's changes of releases, moves and lookups were suspected, and play no part in this cause.

**Cause.** A name's shard refuses a duplicate of a change, but a file's shard had no record of removed references. A delayed `AddReference`, or a delayed `CommitUpload` of
stored content, added its reference again. So did a first attempt that arrived after its cancellation. Only the sweep removed it, an hour later.

**Fix.** The file's shard keeps a tombstone of each removed reference until the abort time passes it, and neither command adds such a reference.
The repair of names in `recover` still can, because an accepted loss can restore the name.

**Test.** `TestDelayedCommandAddsNoRemovedReference`, `TestReferenceTombstonePermitsRepairAndExpires`.

**Cost.** One read for each further reference of a stored file, and one for each removal. A removal within about an hour of the write also stores a key of 25 bytes for that long.
It needs catalog version 5.

**Not changed.** A gateway that is killed between adding a reference and committing its name leaves that reference to the sweep. The content's hash then stays readable for up to
about an hour after its last name's purge, as after any write without an answer.
