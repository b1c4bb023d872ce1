# A log store deleted the snapshots of its quarantined database

**Found by** a model tester. The only store started once while one table was absent, and the catalog could not be restored even after the table was back.

**Cause.** The quarantine moved only `log/`. The new, empty database named no snapshot, so all were removed as unused. A second quarantine also replaced the first.

**Fix.** The snapshots move into the damaged directory, and return if that is moved back. A group's snapshots are deleted there once it is refilled. A database without snapshots replaces no earlier one. The snapshots of an absent database are quarantined too, but not after a disk fault, which can make a database appear empty; `TestEachDiskOperationCanFail` found that.

**Tests.** `TestQuarantineKeepsSnapshotsUntilRefill` and `TestSnapshotsOfAbsentDatabaseAreQuarantined`.

**Cost.** A group's old snapshots use space during its refill, and those of a group that has moved away stay until the next quarantine. Each installed snapshot lists one directory.
