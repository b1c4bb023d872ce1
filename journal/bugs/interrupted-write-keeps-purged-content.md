# An interrupted write keeps purged content readable by its hash

**Found by** a model tester. It is open.

**How it showed.** After kills of gateways, 7 of 1,700 purged files were still readable by hash 15 s after their purge. The manual says that content stays only if another name has it, or if it was stored without a name.

**Cause.** A write adds a reference in the file's shard, and then commits its name in the name's shard. A gateway that is killed in between leaves a reference without a name. A purge releases only its own names' references,
so the file stays until the sweep aborts the write, `wire.ReferenceTimeout` (an hour) after its start. The test confirms that mechanism; the seven files themselves were not traced.

**Proposed fix.** When a purge releases a reference, abort the file's other references that have no name, as the sweep does. A write of the same content that is still running would then have to add its reference again, or upload again. No fix was attempted.

**Test.** `TestPurgeDeletesContentOfInterruptedCopy` is an expected failure. It also shows that the sweep deletes the file, and that a purge without the interrupted copy does.
