# An interrupted write kept purged content readable by its hash

**Found by** a model tester.

**How it showed.** After kills of gateways, 7 of 1,700 purged files were still readable by hash 15 s after their purge. The manual says that content stays only if another name has it, or if it was stored without a name.

**Cause.** A write adds a reference in the file's shard, and then commits its name in the name's shard. A gateway that is killed in between leaves a reference without a name. A purge released only its own names' references,
so the file stayed until the sweep aborted the write, an hour after its start.

**Fix.** The removal of a reference returns the file's oldest remaining one. The gateway asks that reference's name shard to abort it, removes it if the shard did, and goes on until one has a name or the file is gone.
That is the sweep's command without its age. The name's shard orders the abort and the write, so a reference is either named and kept, or aborted and never named. No timeout decides.
A write that is still running gets `STATUS_REFERENCE_ABORTED`, and starts again with a new reference: an upload from its body, and a copy from its source, which may be gone by then.

The abort keeps a final result of the reference's change. Otherwise a duplicate of a put that had succeeded, and whose name was purged, would make its gateway write again.

**Tests.** `TestPurgeDeletesContentOfInterruptedCopy` fails without the fix. `TestSlowCopyBesidePurgeNamesNoDeletedFile` and `TestUploadsBesidePurgesOfTheirContentStayReadable` have the running writes.

**Cost.** A purge, or a delete without retention, of content that has other names takes one more Raft entry. A concurrent upload of the same content may write its copies twice, and gets 503 at a gateway of the fourth release.
The abort needs catalog version 5. If the gateway of the purge fails before it, the sweep still takes its hour.

## Overwrites

A model tester showed the same for a last name that is overwritten without retention: 2 and 8 of 24 files stayed. That removal now returns the file's 32 oldest references, and the gateway aborts them in the same way.
It does not use the delete's call, which waits for every gateway's lease. An overwrite with equal content aborts nothing, because concurrent uploads of one content would restart each other.
`TestOverwriteWithoutRetentionDeletesContentOfInterruptedCopy` fails without the fix. The cost is one Raft entry if the replaced content has other names.

## Expiries and multipart aborts

The background release aborted nothing, because it could not tell an expired version's reference from that of a cancelled write, whose release would abort the client's retry. An interrupted write then kept its content for its own hour.
The shard now marks the released references of expired versions and of aborted uploads' parts, and the release treats those like an overwritten one. It aborts the oldest references of all their files with one command for each name shard.

`TestExpiryOfVersionDeletesContentOfInterruptedCopy`, `TestMultipartAbortDeletesContentOfInterruptedPart` and `TestMultipartAbortKeepsOnlyContentWithOtherNames` fail without the fix.

The cost is a Raft entry in each shard that has the oldest other name of such content. An upload of that content that is between its two commits may start again. If the release fails after the removal, or a gateway of the fourth release runs it, the sweep takes its hour.
So it does for content that never had a name, and for a part that a completion has ended.
