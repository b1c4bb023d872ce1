# At catalog version 2, `recover` deletes an upload that preceded the record of a rollback

**Found by** a model tester of the fixes. It is open.

**Symptom.** During an upgrade, two of three coordinators were new, and the gateways and peers old. Forty objects were deleted, the coordinators restarted from earlier disks,
and the same contents were uploaded again with status 200. After `recover`, the first of them answered 404 and were on no disk: 2 files in one of four runs.
A [wait for version 3](rollback-to-earlier-catalog-version.md) raised that to 14 to 16 files in each of four runs. One run with upgraded gateways lost none.

**Cause.** The old disks have the deleted generation as live, so the upload uses it again. Version 2 has no acknowledgement numbers, and sets `IsReacknowledged` only after
the rollback is on record. Before that, nothing tells `recover` that the upload followed the tombstones. A gateway of an earlier release sends no position with its uploads.

**Attempts.** The wait was removed, which shortens the interval but does not end it: one of three runs then lost one file. Nothing else was built. Refusing uploads between the detection and the record would leave
those before the detection. Making every acknowledgement at version 2 await the history's confirmation might cover those, and was not tried for lack of time.

**Tests.** `TestRollbackToVersion2IsRecordedWithoutDelay` in `internal/shardleader`. The case `before the record` of `TestRecoverKeepsRepeatedUploadAtVersion2` is expected to fail.
